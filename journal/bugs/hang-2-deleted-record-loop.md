# Deleted records recreated each other

**Found by** an independent test of the run record, run by a model.

**Symptom.** After about 150 deletions on 16 nodes with 4 cores, all nodes stayed busy and answered 503.

**Cause.** A `RecordSync` with the deleted register recreated the replica that a tick had erased. That replica had not
caught up, so it called 15 holders, which recreated theirs. Once messages waited longer than a tick, this never ended.

**Fix.** No replica is opened for a run with a tombstone. The reply carries the tombstone, and the caller merges it.
A replica with a tombstone ends its confirmations and calls nobody. Nothing else was tried, and there is no cost.

**Test.** `RecordMaintenanceTest.LateMessageDoesNotRecreateADeletedRecord`. On real nodes, 600 deletions by 64 clients
left the cluster idle within 5 s.
