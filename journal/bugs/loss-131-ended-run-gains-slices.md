# A cancelled run gained slices after it was delivered

**Found by** independent tests of delivery and of histories, each run by a model. A later one showed it with a partition instead of a pause.

**Symptom.** A run was cancelled and `delivered` with 14 slices while one holder was paused. After it resumed, the run had 31. The store never got them, and `slice = "last"` changed its meaning.

**Cause.** The outcome fixed no count. The absent holder had merged reports that no majority had, and the holders' synchronization spread them.

**Fix.** The version after a failure or a cancellation decides `final_saved_count`, and `RecordState::get_saved_count` never exceeds it. Its proposer has merged a majority that knows the outcome.
That majority meets every majority that answered a client while the run was running, so no slice that was shown disappears. No request is answered between the two versions.

A run that 0.5.0 ended has no such count, and a merge of two clusters can raise it. For those, one rule reopens a confirmed delivery that has fewer slices than the run, before any expiry.

**Rejected.** A count in the outcome's own version, as the report proposed: a slice can reach a majority, and a client, between the proposer's read and the decision.
Only reopening the delivery would have left the cancel's answer and `slice = "last"` unstable. Deciding a count for old runs at their first read would have made reads need disk space.

**What failed.** The count was first a field of the register. A holder that has missed a run's creation infers from the summary's version that the holders are unchanged, and then needed a catch-up after every cancellation
(`HolderThatMissedTheCreationInAPartitionNeedsNoCatchUp`). The count is now in the summary, so that inference knows of the additional version.

**Cost.** A second Paxos round for each failure and cancellation. A slice beyond the count stays on disk until its run is deleted.

**Tests.** `FinalSavedCountTest`, of whose 24 trials 5 failed before; `OnlyAnotherClusterRaisesTheFinalSavedCount`; `test_delivery_resumes_when_a_merge_adds_slices`.
