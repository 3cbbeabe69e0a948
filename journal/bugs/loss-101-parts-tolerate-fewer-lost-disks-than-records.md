# Three lost disks destroy a data set's part, although the records survive

**Found by** an independent test of recorded histories, run by a model.

**Symptom.** Three of seven disks were replaced together. A run's record survived, and the run failed with `input_lost`, which guarantee 6 does not allow.

**Cause.** A part had three copies in a cluster of any size, while a record survives the loss of half of its up to 16 holders.

**Fix.** The default is one more than that half: 3 up to 5 nodes, 4 with 6 or 7, and 9 from 16 on. The record stores only that it has the default, so added nodes raise the count.

**Rejected.** Raising the stored 3 of release 0.5.0, which may be an explicit choice, and would fill the disks at an upgrade. Extra copies only where there is space: the repair would then take the space of later runs.

**Cost.** From 16 storage nodes on, an import needs three times the space and transfers. `--copies 3` selects the former count.

**Test.** `DataSetTest.DefaultCopiesSurviveAsManyLostDisksAsARecordOfAGrownCluster`.
