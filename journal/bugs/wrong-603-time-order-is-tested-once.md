# The time order of equal restart files passes its only test

**Found by** an independent test of the fixes, run by a model. It is a regression: 0.5.0 refused that job. The fix that caused it stays, since wrong-350 and wrong-351 needed less unusual models.

**Cause.** `check_time_order` tests each set of masks once. If the files are equal in that slice, either order gives the same result, which is no evidence.

**Fix.** That of [wrong-46](wrong-46-monthly-means-after-a-leap-day.md#every-restart): every restart is compared with one launch, so a wrong choice shows in its result, whatever caused it.
A run with carried files does that even with `check_every_restart = false`. The tests of carried files and of time orders within a run are deleted, with their evidence of names.

**Rejected.** Storing the true order of all modification times, which would make a chain equal one directory without any test. That order is no function of the job. In 300 trials on one host,
two files of consecutive `echo` commands had equal times 296 times and rising ones 4 times. Those of two concurrent processes, like the tiles of two ranks, had one order 144 times, the other 38 times, and equal times 118 times.
Two solves of a slice would give different states, and fail the run as nondeterministic. Nor would it end wrong-525, whose model is wrong in one directory too.

**Cost.** A run with carried files takes four times the model's work instead of one or two times. The run fails before a slice that gets the wrong file is reported. No saved byte changes.
If a run of `command-2` with carried files, or a continuation of that version, has reported a slice without saving it before the upgrade, that slice now counts other work, and the run can fail with `nondeterministic_model`. No release has that version.

**Test.** `test_choice_between_files_that_were_equal_at_an_earlier_restart_is_refused`.
