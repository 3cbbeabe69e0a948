# Yearly forcing with carried files is refused even in a sampled run

**Found by** an independent review of the last fixes, run by a model. It is a regression of wrong-603's fix, which stays because that was a wrong answer.

**Symptom.** A job with `forcing_{{start_date:%Y}}`, `state = ["restart_*"]` and `check_every_restart = false` fails with "restarting changes the model's state". Release 0.5.0 completed it.

**Cause.** Carried files make the run compare every restart, and one launch of two years has another result.

**Fix.** In a sampled run, a difference is a refusal only if the choice of restart files can be its cause. The later slice is launched without the older files, which are the carried ones and those with shorter numbers than another of their series, and with both orders of the others' times.
If it writes the same bytes, the restart counts as not compared, like any other of a sampled run. Release 0.5.0 gave a launch no carried file, so the jobs that it ran rightly need none.

**Rejected.** Not comparing at all with `check_every_restart = false`: a model that opens the last match of `restart_*` would be wrong from `restart_10` on.

**Cost.** Two or three more launches at each restart that differs, which are not counted. A sampled run with carried files no longer sees a late dependence that has another cause, as the key documents.

**Still open** if the model reads a carried file. Take one whose forcing depends on the launch's start, and one that reads a stale carried file, such as a sea-ice restart that only some launches write.
Both differ from one launch of two slices, and both fail without that file. The second is a wrong answer, so both are refused, and the error names the remedy: a chain of continuations of one slice.

**Test.** `test_sampled_run_with_carried_files_may_have_forcing_for_each_launch`, `test_sampled_run_that_opens_an_old_restart_file_is_refused`, and the expected failure in `tests/known_issues/test_ambiguous_restarts.py`.
