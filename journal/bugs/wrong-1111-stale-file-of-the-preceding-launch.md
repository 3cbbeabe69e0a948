# A sampled run that opened a stale restart file completed

**Found by** an independent review of the fixes of command models, run by a model. It was never released.

**Symptom.** A model writes `restart_DDD` every 5 days, and opens the last match. After New Year it completed with 385 instead of 390.

**Cause.** The first fix of hang-902 took a file of the preceding launch for older only if its name was shorter.

**Fix.** That fix is reverted: every difference refuses the run.

**Test.** `test_sampled_run_that_opens_a_stale_file_of_the_preceding_launch_is_refused`.
