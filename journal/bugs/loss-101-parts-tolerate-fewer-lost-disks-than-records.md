# Three lost disks destroy a data set's part, although the records survive

**Found by** an independent test of recorded histories, run by a model.

**Symptom.** Three of seven disks were replaced together. A run's record survived, and the run failed with `input_lost`, which guarantee 6 does not allow.

**Cause.** A part had three copies in a cluster of any size, while a record survives the loss of a minority of up to 16 holders.

**Fix.** The default is one more than that minority: 3 up to 6 nodes, 4 with 7 or 8, and 8 from 15 on. The record stores only that it has the default, so added nodes raise the count.

**Rejected.** Raising the stored 3 of release 0.5.0, which may be an explicit choice, and would fill the disks at an upgrade. Extra copies only where there is space: the repair would then take the space of later runs.

**Cost.** From 15 storage nodes on, an import needs 2.7 times the space and transfers. A node's share never grows with the cluster. `--copies 3` selects the former count.

**Test.** `DataSetTest.DefaultCopiesSurviveAsManyLostDisksAsARecordOfAGrownCluster`.
