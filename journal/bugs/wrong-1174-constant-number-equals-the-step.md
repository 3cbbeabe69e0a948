# A constant number in a name passed for the step

**Found by** an independent review of the fixes of command models, run by a model. It was never released.

**Symptom.** The model of wrong-1111, with the names `restart_360day_DDD`, completed with 385 instead of 390.

**Cause.** The second fix of hang-902 passed a difference from one launch, since each name had the number 360.

**Fix.** That fix is reverted: every difference refuses the run.

**Test.** `test_sampled_run_with_carried_files_refuses_a_late_dependence`.
