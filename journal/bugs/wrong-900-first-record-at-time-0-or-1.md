# A restart's wrong first record passed at a time of at most 1

**Found by** an independent review of the last fixes, run by a model. Release 0.5.0 has it too.

**Cause.** The fix of wrong-782 exempted all coordinates up to 1, and so all negative times.

**Fix.** Only 0, 1 and fill values are exempt. `OutputComparisonTest.FindsAWrongRepetitionOfTheOnlyRecordBeforeARestart` has a negative and a fractional time.

**Still open** at the times 0 and 1. Those files equal the start snapshots of a right model that counts from each launch's start, which is far more common. A later restart of the same kind shows the fault.

**Test.** The expected failure is in `tests/known_issues/test_ambiguous_restarts.py`.
