# Half of an even number of disks destroy a part, but no record

**Found by** an independent test of the fix of [loss-101](loss-101-parts-tolerate-fewer-lost-disks-than-records.md), run by a model.

**Symptom.** Three of six disks were replaced together. The record survived, and the run failed with `input_lost`.

**Cause.** That fix gave a part half of the nodes, rounded up. A record also survives the loss of exactly half of its holders.

**Fix.** The default is a bare majority, up to 9.

**Test.** `DataSetTest.DefaultCopiesSurviveAsManyLostDisksAsARecordOfAGrownCluster`.
