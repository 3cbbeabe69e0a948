# A node with little free space never delivers a larger run

**Found by** two independent tests, run by models, for a mean (hang-408) and for states (hang-447). 0.5.0 had it too.

**Cause.** Each blob is copied to the node, and stays for 10 intervals after its last use. The attempt failed once the disk was full, and the next one read the same blobs again, which renewed them.

**Fix.** An attempt whose own copies are at least as large as the next blob waits for them to expire.

**Rejected.** Removing a copy after its read: a client's download may be about to open the same one.

**Cost.** Such a node delivers at most its free space per 10 intervals. A blob that is being recomputed holds one of a store's two attempts for 20 intervals.

**Test.** `test_node_with_space_for_several_states_delivers_a_larger_run` in `tests/delivery/test_delivery_progress.py`.
