# The unpacked bundles of deleted runs fill a disk

**Found by** an independent test of the operator's procedures, and as hang-405 by one of recorded histories, each run by a model.

**Symptom.** After a few edits of a model, small nodes were full, and deleting all runs freed nothing.

**Cause.** Layers were evicted only above 16 GiB, and only by the next unpacking.

**Fix.** Every 2 s, a node evicts unused layers until the cache is at most a quarter of the free space beyond 128 MiB. If the rest exceeds that, it releases the bundles that no run has used for 5 s, and ends its idle workers.

**Cost.** A node with under 64 GiB free keeps fewer unused bundles.

**Test.** `test_unpacked_bundles_of_deleted_runs_leave_a_small_disk`.
