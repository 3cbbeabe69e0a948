# A repeated restore took the backup and its merged original for one cluster

**Found by** an independent test of the core, run by a model, by reading. It was reproduced only in a unit test.

**Symptom.** After an interrupted `cluster recover --merge` of a backup, its repetition compared the versions of the backup's and the original's registers, as if one cluster had decided both.
For a run whose record is on no rewritten node, the original's job could then replace the backup's.

**Cause.** The two were told apart only while every member had the file `needs_recovery`, which a rewritten member has lost.

**Fix.** That condition now applies to each source cluster's own members.

**Cost.** None.

**Test.** `SourceClustersTest.BackupDiffersFromItsMergedOriginalAfterAnInterruptedRestore`.
