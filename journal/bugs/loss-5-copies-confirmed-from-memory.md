# loss-5: a node confirmed missing and corrupt files

**Found by** independent tests of storage, of the operator's tools and of untried leads, each run by a model.

**Symptom.** A node whose directory was deleted confirmed all its copies until the scrub reached each. A submission was
acknowledged with one intact input, because two nodes had a corrupt file of an earlier run.

**Cause.** `BlobTable::make_durable` returned true for a blob that had been durable at any time in the process.

**Fix.** Every request for a durable copy expires that state, so the file is fsynced and read after the request. Requests
that overlap share one verification. After any loss, or when the directory is gone, the store also opens every other file, outside
the scrub's budget. That covers inputs, which nobody asks for again.

A drain had the same fault: it released a holder with the only intact input, because the others counted corrupt files. While a
holder drains, every holder now reports an input as unknown until it has read it again. So does one whose input is unreadable.

**Rejected without a trial.** Reading all pinned blobs after a loss: 100 GB would stop every save on that node for minutes.

**Cost.** A save repeats the fsync and the checksum of a state that was already synced in the background. A drain has its fellow holders read
each input once. A corrupt input that nothing reads is still found only by the scrub.

**Tests.** `tests/cluster/test_damaged_blobs.py`, `RepairTest.SubmissionCountsNoCorruptInputOfAnEarlierRun`,
`RepairTest.DrainCountsNoCorruptInputOfTheRemainingHolders` and `BlobMaintainerTest.OneLossRevealsEveryMissingFileWithoutTheScrub`.
