# A recovered run loses its data set

**Found by** an independent test of the operator's tools, one of connectors and one of earlier leads, run by a model.

**Symptom.** A merge returned a run without a finding, and its parts were then deleted: the restored cluster had imported other files under the name, or deleted the data set. A data set could also be deleted while
a run that needed it was `record_lost`.

**Cause.** A data set's ID depends only on its name, and the merge kept one register per ID. A deletion took the empty `data_set_ids` of a lost run for a stale reference.

**Fix.** A content that loses its name or ID in a merge becomes the data set `NAME-DIGEST`, and the jobs of its runs get that ID. The new ID depends only on name and content, so a repeated merge adds nothing.
The report names each run whose data set lacks parts or its series. `may_need_data_set` decides for both kinds of deletion, and is false only for a known job.

**Rejected.** Refusing the merge leaves no remedy if both contents have runs. Undoing the deletion under the old ID would silently give the name its earlier content again. One record with the blobs of both contents has only one description.

**Cost.** A run with a lost record must be deleted before its data set.

**Tests.** `RecoveryPlanTest.MergeKeepsOrReportsEverythingOfTwoDescendantsOfABackup`, `tests/cluster/test_restore_and_merge.py`.
