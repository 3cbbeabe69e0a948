# loss-29: one run kept `run` from writing the others, and the time limit deleted them

**Found by.** An independent test of the operator's tools, run by a model.

**Symptom.** Under `night.sbatch`, whose nodes have the only copies:

- 8 of 32 hosts were lost with the record of the first run. Five other runs completed, and none was written.
- The output file system was full for 1 s as a run completed. Its result was not tried again while another run was active.
- With an unwritable batch log, the script wrote the same result every 10 s until the time limit.

**Cause.** `wait_for_runs` polled the runs in order, each with the whole `--retry-timeout`, which the fix of
[loss-28](loss-28-slurm-outage.md) raised to 1,000,000 s. It called the writer once per run. The script took a failure to print the
summary of `fetch` for a failure to write.

**Fix.** While several runs are outstanding, each request is retried for 5 s, and the next run follows. The whole timeout counts from when no
run answers. A failed write is repeated every 10 s while another run is active. The script captures the summary.

**Further forms.** Independent tests of that fix, run by models, found three. The deletion of one run ended `run`, which now reports it as failed. A submission that got 503 in the middle of a batch was retried for the
whole timeout, before any acknowledged run was polled. Once a run exists, `run` now retries a submission for at most 120 s, writes the
acknowledged runs and then exits with 3. And the timeout could end within a round, before an available run was asked. It is now checked after
each round, whose runs share it.

A third test found that a long download counted toward the timeout, which now starts with the first failed poll, and that the script retried a
deleted run without end.

A review, run by a model, suspected the same loss after a refusal other than 503. With a model whose `__init__` raised for one job on the nodes only, `run` exited
with 2 at once, and both the temporary cluster and the allocation ended without the result of the acknowledged run. `run` now awaits and writes such runs after
any error of a submission except an interrupt, and prints the error first as a warning. Its exit code therefore comes only after those runs, on a configured cluster too.

**Cost.** An outage of over 120 s in the middle of a batch leaves its other jobs unsubmitted. Each unavailable run delays the others' results by 5 s. An outage of over 5 s restarts a write that is in progress.

**Tests.** `tests/cli/test_independent_results.py`, `tests/cli/test_refused_batch_job.py`, `test_allocation_ends_although_its_log_is_unwritable`.
