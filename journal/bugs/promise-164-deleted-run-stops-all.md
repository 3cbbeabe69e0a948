# One deleted run stops a command for all runs

**Found by** an independent test of the queue, run by a model.

**Symptom.** `wait` returned at once, and `cancel` with an unknown prefix cancelled nothing.

**Cause.** Both returned the first 404.

**Fix.** It is printed and sets the exit code. An ambiguous or malformed prefix still refuses the whole command.

**Test.** `tests/cli/test_batches_and_selectors.py`.
