# Yearly forcing with carried files is refused even in a sampled run

**Found by** an independent review of the last fixes, run by a model. It is a regression of wrong-603's fix, which stays because that was a wrong answer.

**Symptom.** A job with `forcing_{{start_date:%Y}}`, `state = ["restart_*"]` and `check_every_restart = false` fails with "restarting changes the model's state". Release 0.5.0 completed it.

**Cause.** Carried files make the run compare every restart, and one launch of two years has another result.

**Fix.** In a sampled run, a difference passes if the later slice is shown to use no file of an earlier step. The preceding launch must have written one restart file, or only files that are named after the restart's step,
and the slice must write the same bytes without the carried ones. The restart then counts as not compared, like any other of a sampled run.

**Rejected.** Not comparing at all with `check_every_restart = false`: a model that opens the last match of `restart_*` would be wrong from `restart_10` on.

**Cost.** Two more launches at each restart that differs, which are not counted. A sampled run with carried files no longer sees a late dependence that has another cause, as the key documents.

**Still open** if the model reads a carried file. Take one whose forcing depends on the launch's start, and one that reads a stale carried file, such as a sea-ice restart that only some launches write.
Both differ from one launch of two slices, and both fail without that file. The second is a wrong answer, so both are refused, and the error names the remedy: a chain of continuations of one slice.

It is also open if a launch writes several files whose names lack the step. They may be tiles, or a series of which the model opens a stale one. Telling them apart by the names' lengths was tried, and failed
in both directions (wrong-1111, hang-1110). A placeholder in `model.state` avoids that form.

**Test.** `test_sampled_run_with_carried_files_may_have_forcing_for_each_launch`, `test_sampled_run_that_opens_an_old_restart_file_is_refused`, and the expected failure in `tests/known_issues/test_ambiguous_restarts.py`.
