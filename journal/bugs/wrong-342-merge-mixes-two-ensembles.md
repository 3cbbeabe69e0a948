# After a merge, an ensemble has a member of another one

**Found by** an independent test of recovery and merges, run by a model.

**Symptom.** The original had retried a member, and the restored cluster had completed the ensemble with another diffusivity under the same request ID. After the merge,
`fetch --ensemble` returned the retry of the job that was left out, at a bound of 0 and 0.17 K away. Members beyond the kept ensemble's count joined it likewise.

**Cause.** An ensemble is the set of runs with its ID, which derives from the request ID. The merge compared only runs with equal run IDs.

**Fix.** `separate_ensembles` compares the clusters' members by index. If any differs, the later cluster's runs get another ensemble ID, except those of equal members. The report names that ID.

**Rejected.** Clearing the runs' membership: their results could no longer be fetched together, and a later merge could not restore it.

**Tests.** `RecoveryPlanTest.MergeJoinsNoRetryOrMemberToAnotherJob`, `test_ensemble_omits_the_retry_of_another_job`.
