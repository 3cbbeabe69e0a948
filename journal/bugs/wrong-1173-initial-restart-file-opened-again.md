# A sampled run opened the initial restart file again

**Found by** an independent review of the fixes of command models, run by a model. It was never released.

**Symptom.** From `restart_10000` on, the last match was the spin-up's file in `model.directory`. The run completed with 10 instead of 60.

**Cause.** The second fix of hang-902 passed a difference from one launch, and did not omit that directory's files.

**Fix.** That fix is reverted: every difference refuses the run.

**Test.** `test_sampled_run_with_carried_files_refuses_a_late_dependence`.
