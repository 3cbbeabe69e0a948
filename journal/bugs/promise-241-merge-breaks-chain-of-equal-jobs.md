# A merge broke a chain of equal jobs

**Found by** an independent review of the fixes of recovery, run by a model.

**Symptom.** Both clusters had the same job files under the same request IDs, and the restored cluster's continuation was still queued. The merge left out the original's complete run as another job, and broke the link of its continuation.

**Cause.** A provisional and a started definition counted as one job only if their submission times were equal.

**Fix.** `record_identity.cpp` compares them as a repeated submission does, with `is_same_job`, and then requires that their predecessors have the same states (wrong-246).

**Limit.** If the original has deleted the predecessor, nothing proves the jobs equal while one is queued. The merge reports `has_other_job`; repeat it once the run has started.

**Tests.** `RecoveryPlanTest.MergeKeepsOrReportsEverythingOfTwoDescendantsOfABackup`, which now refuses `has_other_job` for equal jobs.
