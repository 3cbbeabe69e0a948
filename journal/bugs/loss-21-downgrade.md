# loss-21: an earlier release starts on later data

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** 156272f started on the data of 8fb0f03, reported a bound of 0 for an inexact run, and failed the active runs.

**Cause.** 8fb0f03 stored new fields without raising the data directory's format version.

**Fix.** The version is 3. It seeds the row checksums, so the node verifies a version 2 file with seed 2, and rewrites all
rows with seed 3 in one transaction. A damaged file of either version is salvaged with both seeds.

**Rejected.** Raising the constant alone makes every row look altered, and the repair then keeps none. Keeping seed 2
lets an earlier release take the new version number for a damaged header, salvage every row and start.

**Cost.** The first start rewrites the metadata, and needs free space of its size. There is no way back but a backup. An
earlier release still replaces a version 3 file whose SQLite structure is damaged as well; it keeps that file as `.damaged`.

**Tests.** `MetadataDatabaseTest.Version2IsMigratedWholeAfterAKillAtAnyWrite` sends SIGKILL before each write and fsync of
the migration. Also `DamagedVersion2KeepsItsIntactRows` and `tests/upgrade/test_format_upgrade.py`.

**A regression.** An independent test of this fix, run by a model, found that a node with a full disk no longer started:
the migration ran before the space reserve was open. The start now releases the reserve in steps and retries, also for a
repair. Metadata that exceeds the reserve still needs free space. `test_node_with_full_disk_is_upgraded` shows it.
