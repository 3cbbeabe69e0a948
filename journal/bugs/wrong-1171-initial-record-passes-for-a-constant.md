# An initial record's time passed for a constant

**Found by** an independent review of the fixes of command models, run by a model. It was never released.

**Symptom.** Each restart began with a wrong record at the time of the cold start's initial record, and the run completed.

**Cause.** That of wrong-1170.

**Fix.** No launch makes a constant of a value other than 0, 1 or a fill value any more, so hang-901 is open again.

**Test.** `test_wrong_repetition_of_the_only_record_before_a_restart_is_refused`.
