# Yearly forcing with carried files is refused even in a sampled run

**Found by** an independent review of the last fixes, run by a model. It is a regression of wrong-603's fix, which stays because that was a wrong answer.

**Symptom.** A job with `forcing_{{start_date:%Y}}`, `state = ["restart_*"]` and `check_every_restart = false` fails with "restarting changes the model's state". Release 0.5.0 completed it.

**Cause.** Carried files make the run compare every restart, and one launch of two years has another result.

**Open.** Two fixes were built and reverted. Both passed the difference in a sampled run if the later slice wrote the same bytes without its older restart files.

| Which files counted as older | Result |
|---|---|
| The carried ones, and those with a shorter name than another of their series | A model that opens a stale file of the preceding launch completed with a wrong state (wrong-1111), and unpadded tiles were still refused (hang-1110). |
| The carried ones, if the preceding launch wrote one file, or only files named after the restart's step | Those two jobs were judged rightly. But a model whose restart files omit its sea ice, which is refused today, is not told from one with forcing for each launch. |

That holds for any fix: both kinds of model ignore their carried files, and differ from one launch of two slices. To pass one is to pass the other, and to trade a refusal for a wrong answer.
A placeholder in `model.state`, or a chain of continuations of one slice, avoids the refusal, and the error names both.

**Test.** `test_sampled_run_with_carried_files_refuses_a_late_dependence`, `test_sampled_run_that_opens_an_old_restart_file_is_refused`, and the expected failure in `tests/known_issues/test_ambiguous_restarts.py`.
