# A restarted first holder repaired nothing

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** After a node restarted without some blobs, 16 of 80 saved outputs were still on one disk 90 s later.

**Cause.** `RecordReplica::advance` skipped the repair because the replica had not caught up, then completed the catch-up,
and then suspended its ticks because no repair was in progress.

**Fix.** `advance` evaluates the catch-up first, so the pass that may suspend the ticks has also looked for repairs
and changes of holders. Nothing else was tried.

**Cost.** A restart now really verifies every copy on the restarted node, as was intended.

**Test.** `RecordMaintenanceTest.FirstHolderRestoresCopiesAfterItsRestart`.
