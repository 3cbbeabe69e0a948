# A restart's wrong first record passed the comparison

**Found by** an independent review of the comparison of every restart, run by a model. MITgcm showed it.

**Symptom.** With a period longer than a slice, the first record of a restarted launch's `sice.*.nc` had winds of 0 instead of up to 5.3 m/s, and the run completed.

**Cause.** The earlier launch's only record had the time of the later one's first. So all files began with one value, and the fix of promise-251 took the coordinate for no time.

**Fix.** It counts as a time if the first launch's files have one record each, and the single launch has exactly those names. The values 0 and 1 and fill values are exempt, since an origin or an index repeats too.

**Cost.** A model that writes only its start state in each launch, with another constant coordinate, is refused (hang-901). A wrong record at the time 0 or 1 is found only if further launches show it (wrong-900).

**Test.** `OutputComparisonTest.FindsAWrongRepetitionOfTheOnlyRecordBeforeARestart`. The MITgcm job is now refused, and the error names `si_UWIND`.
