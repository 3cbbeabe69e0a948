# A restart's wrong first record passed at a time of at most 1

**Found by** an independent review of the last fixes, run by a model. Release 0.5.0 has it too.

**Cause.** The fix of wrong-782 exempted all coordinates up to 1, and so all negative times.

**Fix.** Only 0, 1 and fill values count as constants, and not if the launch of the following slice lacks that value, unless an earlier launch has it (hang-1172). Those launches are made only if the outcome depends on them, and do not count as work.

**Still open** if that launch passes the run's end, and fails or writes no such record, or if it repeats the stale time as in wrong-1112, or an earlier launch has it as in wrong-1170. Take a run of two slices whose model can launch only whole slices within it.
All its launches equal those of a right model that writes its start state at time 0, which is far more common. Refusing both was tried, and failed jobs of 0.5.0 (hang-1113).
A run that samples its restarts, as all of 0.5.0 do, keeps the value's verdict: a stored job cannot be given `launch_dependent_variables` (hang-1114).

**Test.** `test_wrong_repetition_of_the_only_record_before_a_restart_is_refused`, `OutputComparisonTest.FindsAWrongRepetitionOfTheOnlyRecordBeforeARestart`, and the expected failure in `tests/known_issues/test_ambiguous_restarts.py`.
