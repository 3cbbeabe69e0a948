# A kept restart file failed `expected`

**Found by** an independent review of the fixes of command models, run by a model.

**Symptom.** With `write = "RESTART/*"` and dated names, the second launch failed, because the previous restart had the previous time.

**Cause.** A file that the state had kept got the expected values of the launch's end.

**Fix.** Only the launch that writes a file checks its `type` and `expected`.

**Cost.** None.

**Test.** `test_carried_file_keeps_the_clock_of_its_own_launch`.
