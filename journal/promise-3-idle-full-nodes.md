# promise-3: idle full nodes admitted a run

**Found by** an independent test of storage, run by a model.

**Symptom.** With two of three disks full, a run was acknowledged and saved nothing.

**Cause.** A node without a cached run reserved 0 bytes, and was full only with less free space than that.

**Fix.** The reserve is at least 64 KiB.

**Cost.** None.

**Test.** `FullDiskTest.IdleNodesWithoutSpaceAdmitNoRunUntilTheyHaveSpaceAgain`.
