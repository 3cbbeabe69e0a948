# Stored runs with start snapshots failed their verification

**Found by** an independent review of the fixes of command models, run by a model. It was never released.

**Symptom.** A run of 0.5.0 with the model of [hang-1113](hang-1113-start-snapshots-without-later-inputs.md) failed `verify --serial`, or failed after the upgrade. No key can be added to a stored run.

**Cause and fix.** Those of hang-1113. Besides, no launch overturns a value of 0 or 1 in a run of an earlier model version.

**Test.** `test_start_snapshots_at_time_0_need_no_launch_but_whole_slices_of_the_run`.
