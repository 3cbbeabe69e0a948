# After a merge, a true retry counts as that of another job

**Found by** an independent test of recovery and merges, run by a model.

**Symptom.** Once a merge had renamed a run's data set or unlinked its predecessor, a repeated `retry` was refused with "which is no retry of". Release 0.5.0 accepted it.

**Cause.** The hash by which a retry names its source covers the IDs that the merge rewrites.

**Fix.** The merge's last step gives each intact link the source's new hash, in the order of the retries, since a retry's hash covers its source's.

**Rejected.** A hash without those IDs. Stored retries have the old one, and the import of slices compares it too.

**Tests.** `RecoveryPlanTest.MergeJoinsNoRetryOrMemberToAnotherJob`, `test_retry_is_repeatable_after_its_data_set_is_renamed`.
