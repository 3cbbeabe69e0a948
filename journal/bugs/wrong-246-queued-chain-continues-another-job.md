# After a merge, a queued chain continued another job's trajectory

**Found by** an independent review of the fixes of recovery, run by a model.

**Symptom.** Both clusters had the same queued job behind different jobs with one ID. The original's run behind that one completed from the other trajectory, without a finding.

**Cause.** Two queued jobs were compared by their bytes, which name the predecessor only by its ID.

**Fix.** One rule, `has_same_states`, follows the chain in both clusters until it reaches one submission or two started jobs. Both the identity of a queued job and the check of a link use it.

**Tests.** `RecoveryPlanTest.MergeKeepsOrReportsEverythingOfTwoDescendantsOfABackup`, which now compares the problem that each queued run will have.
