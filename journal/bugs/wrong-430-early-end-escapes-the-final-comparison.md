# A run that ended early escaped the final comparison

**Found by** an independent test of continuations, run by a model. It was never released.

**Symptom.** `serial --step 28` of a job of 32 steps wrote 28 instead of 29, and the continuation of a cancelled run was wrong too.

**Cause.** Only the last slice checked the dropped restart files.

**Fix.** That of wrong-350: nothing is dropped, and each slice is tested itself. For a problem of 0.5.0, `verify --partial --serial` checks up to the last saved slice.

**Limit.** The continuation of a run that 0.5.0 has begun takes that run's state as it is. Its bytes equal those of a model that never wrote the missing file, so only `verify` of that run can tell.

**Test.** `test_serial_checks_a_slice_before_the_last`, `test_continuation_gets_the_old_restart_files_of_its_predecessor`.
