# Yearly forcing with carried files is refused even in a sampled run

**Found by** an independent review of the last fixes, run by a model. It is a regression of wrong-603's fix, which stays because that was a wrong answer.

**Symptom.** A job with `forcing_{{start_date:%Y}}`, `state = ["restart_*"]` and `check_every_restart = false` fails with "restarting changes the model's state". Release 0.5.0 completed it.

**Cause.** Carried files make the run compare every restart, and one launch of two years has another result.

**Open.** No fix has been tried. Ignoring that difference would also pass a model that opens the wrong file. A placeholder in `model.state`, or a chain of continuations of one slice, avoids it.

**Test.** The expected failure is in `tests/known_issues/test_ambiguous_restarts.py`.
