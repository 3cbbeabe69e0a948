# A continuation opened an old carried restart file

**Found by** an independent review of the fix of wrong-350, run by a model. It was never released.

**Symptom.** A model that opens the newer of two restart files lost a slice of time at each continuation. One that opens the last match ended at 120 instead of 132, if it could not run past its end.

**Cause.** All staged files had one time, unlike in one directory. A continuation did not know which start files were carried, and its test of a further slice passed if that slice failed.

**Fix.** A state with carried files lists them and their order in a file of its own, so it is the same after any copy, delivery or continuation. A launch gets them in that order of time, after the model's own files.
A continuation repeats its first slice without them. If that matters, it is refused when an old file displaces a new one: the slice ignores the new file, but uses it once the old one is gone. No launch passes the run's end for this any more.

**Rejected.** Refusing every continuation that depends on a carried file: that is the valid model of wrong-351. Times in the archive: a fetched or delivered slice would have to keep them.

**Cost.** One more file in such a state, and one more slice in its continuation, or a few if it needs the files. A model that deliberately reads the oldest file of a series, and never its newest, cannot be continued directly after it has written one.
The files of one launch have one time.

**Test.** `test_restart_files_keep_their_order_in_time_across_runs`, `test_continuation_of_one_slice_that_opens_an_old_restart_file_is_refused`.
