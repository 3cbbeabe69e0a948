# A model that rebuilds an outdated restart file is refused

**Found by** an independent test of the fixes, run by a model. It is a regression of wrong-563's fix, although 0.5.0 refused it too.

**Cause.** In the repeated slice, the model rewrites a carried file with equal bytes, and `check_time_order` counts that as a difference.

**Fix.** Within a run, that test is deleted (wrong-603). At a run's start, it compares the content of the restart files that both launches have, whether written or carried.

**Cost.** None.

**Test.** `test_model_that_rebuilds_an_outdated_index_file_completes`.
