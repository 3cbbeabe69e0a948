# A stale time passed for a constant coordinate

**Found by** an independent review of the fixes of command models, run by a model. It was never released.

**Symptom.** Each restart began with a record of the latest output time and a flux of 0, and the run completed.

**Cause.** The first fix of hang-901 took a coordinate for a constant if the following launch began with it too.

**Fix.** That fix is reverted: no launch makes a constant of a value other than 0, 1 or a fill value.

**Test.** `test_wrong_repetition_of_the_only_record_before_a_restart_is_refused`.
