# A node migrates a backup before it refuses it

**Found by** an independent test of recovery and merges, run by a model.

**Symptom.** A node refused to start on a backup of release 0.4.0, which that release could no longer open afterwards.

**Cause.** The file `needs_recovery` was checked after the metadata was opened.

**Fix.** It is checked before anything in the directory is opened.

**Test.** `test_refused_backup_is_not_migrated`.
