# A further retry does not requeue a continuation

**Found by** an independent test of the queue, run by a model.

**Symptom.** After the deletion of a retry, another one listed the continuation, which stayed failed.

**Cause.** The continuation's default retry existed, and had failed with the deleted run.

**Fix.** A retry that has lost its own predecessor is retried in turn.

**Test.** `tests/cli/test_batches_and_selectors.py`.
