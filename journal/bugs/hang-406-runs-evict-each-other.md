# Many started runs evict each other from a small cache

**Found by** an independent test of recorded histories, run by a model.

**Symptom.** None of 32 short runs completed on a compute node with space for 10 states.

**Cause.** A frontier's claim ended with each task. Each run computed its initial state in turn, until the node left all runs and dropped those states.

**Fix.** A frontier keeps a claim of two states until it is accepted. Another one begins beside such claims only with four states to spare, and its wait is no stall.

**Rejected.** Lasting claims for later slices: each waits for a predecessor on another node, so two runs could deadlock.

**Test.** `test_more_started_runs_than_a_cache_has_states_complete[without_inputs]`.
