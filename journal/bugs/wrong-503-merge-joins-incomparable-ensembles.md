# A merge joins two ensembles without a comparable member

**Found by** an independent test of the fix of [wrong-342](wrong-342-merge-mixes-two-ensembles.md), run by a model.

**Symptom.** The original had deleted the members that the restored cluster's other ensemble had, or had only their queued retries. Its remaining runs joined the kept ensemble.

**Cause.** Two ensembles counted as the same unless a member was known to differ.

**Fix.** They are the same only if a member is known to be equal, by its job or by the submission that a tombstone names. A run replaces a member only with such evidence for that member.

**Cost.** Without it, the runs of one ensemble can end up in two. The report names the second.

**Tests.** `test_merge_separates_ensembles_without_a_common_submission`, `RecoveryPlanTest.MergeJoinsNoRetryOrMemberToAnotherJob`.
