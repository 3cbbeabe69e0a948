# A recovery revives a revoked token, and gives a name two

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A token was revoked and issued again after a backup. After the restore and merge, both were valid, and `token revoke` ended only the first (the second case of security-160).

**Cause.** A token's tombstone was undone like a run's, and each ID was merged by itself.

**Fix.** A revocation on any given disk applies. Of several live tokens with one name, only the first cluster's stays. The report lists the valid and the ended ones.

**Still open.** A restore without `--merge` has no disk that knows a later revocation. Revoking all tokens at every restore would lock out all analysts and scrapers, so the report lists the valid ones instead.

**Tests.** `RecoveryPlanTest.MergeKeepsOrReportsEverythingOfTwoDescendantsOfABackup`, `tests/cluster/test_restore_and_merge.py`.

No rule can do better: the backup has the same bytes whether or not the token was revoked afterwards. A file of revocations that the restore spares would be lost with the disks, which is when restores are made, and
`--merge` already covers the disks that survive. `test_token_that_was_revoked_after_a_backup_stays_revoked` is expected to fail.
