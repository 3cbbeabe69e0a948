# A record with one holder never gets another

**Found by** an independent test of the operator's tools and one of histories, run by a model.

**Symptom.** After a recovery from one disk or one failure domain, every record kept one holder, which decided unchanged versions in a busy loop. So did a token or data set
that a cluster of one node had created. The loss of that disk then destroyed complete runs.

**Cause.** A step added at most `holders.size() - 1` holders, and reported a change even if that was 0. `can_serve_record` would also have refused the step,
since one holder is no majority of two.

**Fix.** A single holder adds one node, also one of its own domain if there is no other. That is safe, because the only majority of the two contains the former holder. A record that lacks
holders has `missing_holder_count`, and counts as degraded. Records that 0.5.0 left with one holder grow after the upgrade, since every start checks all records.

**Rejected.** Refusing tokens and imports in a cluster with one domain. It would not repair stored records, and the growth makes it unnecessary.

**Cost.** If the added node fails before the next step, the record is unavailable until it returns or gets an empty disk.

**Tests.** `ReconfigurationTest.SingleHolderGetsOthers`, `ClusterRecoveryTest.RecordOfOneDiskSurvivesItsLossAfterTheOtherNodesHaveJoined`, `tests/cluster/test_end_of_repair.py`.
