# A merge deletes a restored run again, or discards a complete continuation

**Found by** an independent test of the operator's tools and one of histories, run by a model.

**Symptom.** After any recovery between a backup and its restore, the merge of the replaced directories deleted the restored run again. A continuation that was queued at the backup lost its outcome and all slices.

**Cause.** Clusters were ordered by their number of ancestors, which does not order two descendants of one backup, and the first one's whole register won.

**Fix.** Each cluster's disks give one view. A tombstone deletes another cluster's run only if its cluster overrides that one, as the members' does a merged one, and if it names the same submission. The report lists
those runs. Among the views of one job, a started one wins over a provisional one, and a complete one over one that has not ended.
If all members' directories have `needs_recovery`, they count as a cluster of their own, so a restore and merge in one step equals the two steps.

**Rejected.** Keeping every run that any disk has. The stale disks of an ancestor would undo all later deletions.

**Limit.** Tombstones of 0.5.0 name no submission, so they apply to any.

**Test.** `RecoveryPlanTest.MergeKeepsOrReportsEverythingOfTwoDescendantsOfABackup`.
