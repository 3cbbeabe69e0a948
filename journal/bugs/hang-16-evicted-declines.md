# hang-16: refused continuations stayed queued

**Found by.** An independent test of the run record, run by a model.

**Symptom.** 250 continuations that every node refused stayed `queued`, and kept the limit of active runs full.

**Cause.** A run fails once four nodes list a decline of one slice together. Each node kept its latest 64, so every
decline was evicted first. Many crashing runs have the same problem.

**Fix.** Half of the list is kept for the deaths and refusals of the first active runs by ID. All nodes keep the same
ones, so these runs fail, and the next ones follow. A longer list was rejected, since it is gossiped.

**Cost.** None.

**Test.** `test_more_runs_fail_than_a_node_lists_declines`.
