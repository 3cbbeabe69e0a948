# A merge revoked a token that nobody had revoked

**Found by** an independent review of the fixes of recovery, run by a model.

**Symptom.** The original had issued and revoked `alice` after the backup. The merge revoked the restored cluster's own `alice`.

**Cause.** A token's ID derives from its name, and any tombstone of the ID applied.

**Fix.** A tombstone applies to the secret of its `deleted_import_id`. It also applies to another secret if its cluster takes precedence, or if 0.5.0 wrote it, which recorded no secret.

**Cost.** A revocation by 0.5.0 still revokes another secret with that ID, with a finding. The tombstone of the other secret is not kept, so a later recovery whose members' directories predate that revocation needs the revoking cluster's directories too.

**Tests.** `RecoveryPlanTest.MergeKeepsOrReportsEverythingOfTwoDescendantsOfABackup`, which now requires the members' unrevoked tokens.
