# The start states of a chain's runs fill a cache

**Found by** an independent test of recorded histories, run by a model.

**Symptom.** 7 of 14 chained runs completed on a compute node with space for 10 states.

**Cause.** The node that starts a continuation retained its inputs as uploads, for 10 minutes.

**Fix.** A compute node releases them once the run has left the queue, unless another start needs them. A storage node keeps them, since a client may have uploaded the same blob.

**Test.** `test_chain_of_more_runs_than_a_cache_has_states_completes`.
