# loss-4: a read error deleted an intact blob

**Found by** an independent test of untried leads, run by a model.

**Symptom.** Three nodes ran for 20 s with blob files of another owner, or with reads that returned `EIO`. All copies of a
run's input and outputs were unlinked, and `fetch` then waited without end.

**Cause.** `BlobStore::verify` and `BlobMaintainer::sync_file` discarded a blob on every error but a lack of resources.

**Fix.** Only a missing file, a wrong size or a wrong digest discards a blob. Any other error makes it *unreadable*: it counts as
absent, so that other nodes restore the copy, but its file and its stored pins stay. The maintainer reads it again every
second, and its pins resume after a sync. A new copy replaces it only after its own fsync. The node neither confirms nor denies an
unreadable copy, so the record keeps listing it, and the node counts no refusal towards `input_lost`. A download that no live
node can serve or recompute gets an error that says so, which ends a client's wait at its retry timeout.

**Rejected without a trial.** Keeping the blob published: a bad sector would then block its tasks and its recomputation forever.

**Cost.** An unreadable file keeps its space until it is replaced or its runs are deleted. Retries take up to a quarter of the
maintainer's interval, plus one read.

**Tests.** `UnreadableBlobTest`, `UnreadablePinnedBlobTest`, and `test_read_errors_on_all_nodes_delete_nothing` in
`tests/cluster/test_damaged_blobs.py`.

## A lost later part of a split input

**Symptom.** `fetch` still waited without end if a recomputation needed such a part. With five or more holders, a status
could also show `degraded_input_count` 0 for an input without any copy.

**Cause.** Only a worker learns which parts a slice needs, and its node told nobody. A status awaits only a majority of the
holders, and counted each of the others as a copy once its answer was 5 s old.

**Fix.** A node tells the holders of a requested part that they have all refused. While they get such reports, a download that
is not ready after 5 s gets an error that names the part, so the client stops at its retry timeout. The count uses each holder's
latest answer, of any age. A lost part that no task requests fails nothing.

**Cost.** The report is per run. While it lasts, a download of another lost state fails too if its solve outlasts the retry timeout.

**Tests.** `test_fetch_fails_if_later_part_of_input_is_lost` in `tests/cluster/test_input_copies.py`, and
`RepairTest.EveryInfrequentStatusCountsALostInput`.
