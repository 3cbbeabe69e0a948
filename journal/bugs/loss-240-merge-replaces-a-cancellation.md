# A merge replaced the outcome of a queued continuation

**Found by** an independent review of the fixes of recovery, run by a model.

**Symptom.** The restored cluster had cancelled a queued continuation that its original had started. After the merge it ran. Conversely, the original's cancellation ended the restored run.

**Cause.** The merge preferred a started definition to a provisional one, and took the whole register with it. This was a regression of the fix of loss-122 to loss-124.

**Fix.** Only the definition and the slices come from the cluster that has started the run. The outcome follows the rule of all runs: the first cluster's, else complete, else running.

**Tests.** `RecoveryPlanTest.MergeKeepsOrReportsEverythingOfTwoDescendantsOfABackup`, whose histories now cancel runs.
