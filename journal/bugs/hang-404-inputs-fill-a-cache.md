# The inputs of many started runs fill a cache

**Found by** an independent test of recorded histories, run by a model.

**Symptom.** None of 32 perturbed members saved a slice on a compute node with space for 20 states.

**Cause.** Every slice fetched its run's inputs before it checked for space, and the node kept them for 600 intervals.

**Fix.** A slice fetches the inputs only once they fit beside the other slices' claims, and claims their space. While some run on the node has less than its inputs and six states free, the inputs of the runs without tasks expire.

**Cost.** Such a node may fetch a run's inputs again for a later slice.

**Test.** `test_more_started_runs_than_a_cache_has_states_complete[with_inputs]`.
