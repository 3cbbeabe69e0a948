# A recovery drops a longer retention or a hold

**Found by** an independent test of earlier leads, run by a model.

**Symptom.** A run expired after a merge of directories that had its `update --retention-days none`, and after a recovery from disks that had the update only in their catalogs. Holds were dropped likewise.

**Cause.** The merge took the control of one register.

**Fix.** Within a cluster, the highest control version of any record or catalog applies. Across clusters, the run gets the longest retention and any hold, with a finding. A tombstone does not delete a run whose retention another cluster
has extended, since it may be an expiry.

**Cost.** Stale disks of an ancestor can restore a hold that was released, or a retention that was shortened.

**Tests.** `RunMergeTest.RetentionAndHoldInANewerCatalogAreKept`, `RecoveryPlanTest.MergeKeepsOrReportsEverythingOfTwoDescendantsOfABackup`.
