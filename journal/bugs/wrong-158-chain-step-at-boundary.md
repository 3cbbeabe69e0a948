# `fetch --chain --step` at a run's end gives the next run's start

**Found by** an independent test of job keys and operations in combination, run by a model.

**Symptom.** It wrote the perturbed start state of the continuation. For a command model, it was refused.

**Cause.** The predecessor was opened only for a step below the continuation's first.

**Fix.** It is also opened for that step.

**Test.** `tests/runs/test_chain_boundaries.py`.
