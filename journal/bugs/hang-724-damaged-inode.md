# One damaged inode stopped a node's start and a recovery

**Found by** an independent test of the core, run by a model, which cleared a blob's inode on ext4.

**Symptom.** The node exited at its start, and `cluster recover` failed, with "cannot get file size". The file could not be removed either.

**Cause.** Both scans of the blob directory threw if a file's size was unreadable.

**Fix.** One function lists such a file with a size of 0. The node treats it as any unreadable blob: it is kept, and counts as no copy. A recovery counts it as damaged; only `EACCES` still stops that.

**Rejected.** Skipping the file. The node would deny what may be an input's last copy, after an error that may pass.

**Cost.** If the file becomes readable, it counts again only after a restart. A merge that must replace that very file still fails, with the error of its rename.

**Test.** `UnreadableBlobTest.IsKeptByAStartThatCannotReadItsSize`.
