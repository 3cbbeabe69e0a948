# A merge forgets a revocation

**Found by** an independent test of recovery and merges, run by a model.

**Symptom.** A merge kept another token under the ID of a revoked one. The restore of a backup with the revoked secret then made it valid, even with `--merge`.

**Cause.** An ID has one register, so the kept token replaced the tombstone. Of two tombstones, one was dropped likewise.

**Fix.** The summary's `revoked_import_ids` lists every other secret that the ID has had on any given disk. It outlasts the token's own revocation, and merges by union.
A secret that a merge has left out is listed too: nobody could revoke it afterwards.

**Rejected.** Keeping the tombstone and moving the valid token to the next generation, which changes the ID by which it is found and revoked.

**Tests.** `RecoveryPlanTest.RevocationsOfAMergeSurviveTheRestoreOfAnyEarlierBackup`, `test_revocation_of_a_replaced_secret_survives_a_second_restore`.
