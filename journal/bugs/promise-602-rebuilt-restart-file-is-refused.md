# A model that rebuilds an outdated restart file is refused

**Found by** an independent test of the fixes, run by a model. It is a regression of wrong-563's fix, although 0.5.0 refused it too.

**Cause.** In the repeated slice, the model rewrites a carried file with equal bytes, and `check_time_order` counts that as a difference.

**Open.** No fix has been tried.

**Test.** The expected failure is in `tests/known_issues/test_restart_file_limits.py`.
