# A continuation that only required its newest restart file opened an old one

**Found by** an independent review of the fix of wrong-520, run by a model. It was never released.

**Symptom.** A script that tests for the file of its start, and then opens the last match, completed with 120 instead of 132.

**Cause.** A launch that failed without the newest file counted as reading it.

**Fix.** Such a continuation is refused if it succeeds with other results once the carried files of like names are left out.

**Cost.** So is a right one that reads such an older file in its first slice, and tolerates its absence (promise-568).

**Test.** `test_continuation_that_requires_one_file_and_opens_another_is_refused`.
