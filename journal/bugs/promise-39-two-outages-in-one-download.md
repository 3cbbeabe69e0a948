# promise-39: a download between two outages counts toward the retry timeout

**Found** by an independent test of the fix for long downloads (0385813), run by a model.

**Symptom.** `run` of two jobs had `--retry-timeout 30`. An outage of 13 s restarted a download, which then made progress for 36 s. 11 s into a second outage, the command
exited with code 3 and "no run has answered for 30 s". It wrote no result. The runs stayed on the cluster.

**Cause.** `poll_runs` in `src/cli/commands/run_report.cpp` ended an outage only when a poll succeeded, and a poll includes the whole download.

**Fix.** If a failed poll within the timeout had successful requests, its download gets one more attempt, with the whole timeout for each request, as in `fetch`.
One more round then polls the other runs. Hung nodes cannot prolong this, because only a successful poll permits another such attempt.

The Python client does not have the mistake: each request has its own timeout, which starts at its first failure.

**Rejected.**

| Restart the timeout | Reason |
|---|---|
| After a failed poll that took long | A poll of hung nodes also takes long, so the command might never end. |
| After any successful request | A download whose last blob stays unavailable would be repeated without end. |
| When a download gets further than its previous attempt | The second outage can interrupt it at an earlier request than the first. |

**Cost.** A lasting fault within a download ends the command after about twice `--retry-timeout`, and no other run is written during the second half.
With a timeout of 20 s and all nodes paused in a restarted download, it ended 80 s after the pause, since each request needs time to detect a hung node.

**Tests.** `tests/cli/test_interrupted_download.py`. As an expected failure, its first test once passed on the faulty code, probably because the answer of a run that was still
active reset the timeout. Its proxy now answers only for complete runs.
