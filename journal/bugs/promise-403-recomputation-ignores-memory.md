# A lost state is recomputed on a node without the job's memory

**Found by** an independent test of recorded histories, run by a model.

**Symptom.** A storage node with 0.25 GiB solved a slice of a job with `memory_gib = 2` after the fleet had left.

**Cause.** `BlobRecomputation::choose_solvers` had its own copy of the conditions, without the memory.

**Fix.** It uses `has_slots_and_memory`, as `is_equipped` does. The recomputation waits, and counts in the demand.

**Test.** `test_lost_state_is_not_recomputed_on_a_node_without_its_memory`.
