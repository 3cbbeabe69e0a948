# A launch's only restart file was of an earlier step

**Found by** an independent review of the fixes of command models, run by a model. It was never released.

**Symptom.** The launch to step 120 wrote only `restart_118`, and the run completed with 178 instead of 180.

**Cause.** The second fix of hang-902 passed a difference from one launch, since that launch had written one file.

**Fix.** That fix is reverted: every difference refuses the run.

**Test.** `test_sampled_run_with_carried_files_refuses_a_late_dependence`.
