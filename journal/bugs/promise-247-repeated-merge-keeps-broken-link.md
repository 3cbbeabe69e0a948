# A repeated merge kept a broken link

**Found by** an independent review of the fixes of recovery, run by a model.

**Symptom.** After the documented deletion of the other job and a second merge, the true predecessor was back, but `fetch --chain` still refused its continuation.

**Cause.** The first merge had replaced `predecessor_run_id`, and the members' definition takes precedence.

**Fix.** If another cluster's version of the run has the ID that was replaced, and that link is intact now, the merge restores it. A queued run that has failed meanwhile needs `retry`.

**Tests.** `RecoveryPlanTest.MergeAfterTheDeletionOfOtherJobsRestoresEveryLink`.
