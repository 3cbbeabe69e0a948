# A partial record's time passed for a constant

**Found by** an independent review of the fixes of command models, run by a model. It was never released.

**Symptom.** A model stamps a partial record with its period's end, and each restart repeats the latest record with a flux of 0. The run completed.

**Cause.** The second fix of hang-901 took a coordinate for a constant if a launch of one step wrote it too.

**Fix.** No launch makes a constant of a value other than 0, 1 or a fill value any more, so hang-901 is open again.

**Test.** `test_wrong_repetition_of_the_only_record_before_a_restart_is_refused`.
