# loss-28: a network outage ended a Slurm allocation with unwritten results

**Found by.** An independent test of the operator's tools, run by a model.

**Symptom.** While the output file system was full, the links between the hosts were down for 45 s. `night.sbatch` exited, and the nodes deleted a
complete result.

**Cause.** The script took one exit code 3 of `fetch` as final. By reading, `parareal run` likewise abandoned all runs after 120 s.

**Fix.** It repeats `fetch` until all nodes have exited, and `run` has the largest `--retry-timeout`.

**Cost.** An allocation that loses most of its hosts for good lasts until its time limit or `scancel`.

**Test.** `test_unwritten_result_survives_an_outage`.
