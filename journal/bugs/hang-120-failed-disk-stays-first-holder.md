# A node whose disk fails stays the first holder of its records

**Found by** an independent test of storage, run by a model.

**Symptom.** A file system returned EIO while its daemon ran. Older runs were never repaired, queued ones started and never computed, and the other copies were replaced at 16 per 9 s.

**Cause.** The node still sent heartbeats, so it kept the background work of records that it could not load. The disk watchdog counted a failed commit as progress.

**Fix.** If a read or commit of the metadata keeps failing for 6 heartbeat intervals, for another cause than a lack of space, the node falls silent as with a blocked disk. The committer repeats both until they succeed, and the node then returns.

**Rejected.** Publishing the failure and ranking the node last. It would have stayed a holder that stores nothing, and each of its copies would have needed its own timeout.

**Cost.** A node with a read-only file system no longer serves its blobs.

**Tests.** `test_node_counts_as_dead_while_its_metadata_cannot_be_written`, `MetadataCommitterTest`, with `FailedReadIsAnIoErrorUntilItsRepetitionSucceeds` for the reads.
