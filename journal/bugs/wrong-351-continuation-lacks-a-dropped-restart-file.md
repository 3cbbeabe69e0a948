# A continuation lacked the restart files that its predecessor had dropped

**Found by** an independent review of the fixes of command models, run by a model. It was never released.

**Symptom.** A run of 20 steps and its continuation by 4 completed with 24 instead of 25.

**Cause.** The saved state lacked the file, and every check of the continuation started from that state.

**Fix.** That of wrong-350: the state keeps the file. Its first check of such files, a further slice after the end, was replaced: see wrong-520.

**Cost.** See wrong-350.

**Test.** `test_continuation_gets_the_old_restart_files_of_its_predecessor`, `test_continuation_of_one_slice_that_opens_an_old_restart_file_is_refused`.
