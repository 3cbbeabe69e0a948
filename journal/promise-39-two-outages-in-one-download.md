# promise-39: a download between two outages counts toward the retry timeout

**Found** by an independent test of the fix for long downloads (0385813), run by a model.

**Symptom.** `run` of two jobs had `--retry-timeout 30`. An outage of 13 s restarted a download, which then made progress for 36 s. 11 s into a second outage, the command
exited with code 3 and "no run has answered for 30 s". It wrote no result. The runs stayed on the cluster.

**Cause.** `poll_runs` in `src/cli/commands/run_report.cpp` ends an outage only when a poll succeeds, and a poll includes the whole download.

**Not fixed.** Two rules were considered, and neither was implemented:

- Restart the timeout after a failed poll that took long. A poll of hung nodes also takes long, so the command might never end.
- Restart it when a download gets further than its previous attempt. That is bounded, but `OutcomeHandler` reports no progress, so it needs a new interface to the download.

**Test.** `tests/known_issues/test_interrupted_download.py` is the expected failure.
