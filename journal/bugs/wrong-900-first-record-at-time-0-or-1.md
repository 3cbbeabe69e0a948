# A restart's wrong first record passed at a time of at most 1

**Found by** an independent review of the last fixes, run by a model. Release 0.5.0 has it too.

**Cause.** The fix of wrong-782 exempted all coordinates up to 1, and so all negative times.

**Fix.** No value is exempt. A further launch shows whether the coordinate is a time: see [hang-901](hang-901-start-snapshot-with-a-constant-time.md), which has the cost.
A first fix had exempted only 0, 1 and fill values, and so missed a restart after one year.

**Test.** `test_wrong_repetition_of_the_only_record_before_a_restart_is_refused`, `OutputComparisonTest.FindsAWrongRepetitionOfTheOnlyRecordBeforeARestart`.
