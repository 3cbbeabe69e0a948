# promise-21: a model that requires `initial_state` could not be queued

**Found by** an independent test of own models, run by a model. A continuation of an active run was refused by a `create` that needs the input after step 0.

**Cause.** A queued job is validated before that state exists, and has a placeholder only if its predecessor has an initial state.

**Fix.** Only a node validates such a job. If the model refuses it, the node validates the same job from step 0 to the same last step. Zeros as a
placeholder were rejected, because they may lie outside the model's range.

**Cost.** A second validation. A job that the model refuses only for its `first_step` now fails when it starts, with `invalid_continuation`.

**Test.** `test_model_that_requires_initial_state_may_be_queued`.

`fetch --partial --output` of a queued plug-in whose `create` requires `initial_state` failed too. The client now describes such a job
from step 0, as the cluster does. `test_model_that_requires_initial_state_may_be_queued` covers it.
