# A tombstone of 0.5.0 broke the link to a restored predecessor

**Found by** an independent review of the fixes of recovery, run by a model.

**Symptom.** The predecessor was running at the backup, and 0.5.0 deleted it later. After a restore and a merge, `fetch --chain` refused its continuation.

**Cause.** That tombstone names no submission, and the restored run did not have the continued slice yet, so the link had no evidence.

**Fix.** With such a tombstone, the link of a started continuation stays if the kept predecessor was submitted before it, unless a saved state contradicts it. `fetch --chain` compares the states later.

**Rejected.** Taking an unknown submission for any submission: a perturbed member would again be joined to a job that the restored cluster got later.

**Limit.** The order of submissions proves nothing if the original went on accepting runs after the restore. The wrong predecessor of a modified state or of an inner slice can then go undetected.

**Tests.** `RecoveryPlanTest.TombstoneWithoutASubmissionKeepsTheLinkToARestoredPredecessor`.
