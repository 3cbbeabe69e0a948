# The time order of equal restart files passes its only test

**Found by** an independent test of the fixes, run by a model. It is a regression: 0.5.0 refused that job. The fix that caused it stays, since wrong-350 and wrong-351 needed less unusual models.

**Cause.** `check_time_order` tests each set of masks once. If the files are equal in that slice, either order gives the same result, which is no evidence.

**Open.** No fix has been tried.

**Test.** The expected failure is in `tests/known_issues/test_restart_file_limits.py`.
