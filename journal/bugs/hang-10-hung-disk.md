# hang-10: one hung disk stopped a run

**Found by** an independent test of storage, run by a model.

**Symptom.** With the file system of one of five nodes frozen, a run stayed at 2 of 8 slices in the phase `saving`. The node
showed as alive, with free space.

**Cause.** Only disk operations that fail were noticed. The node kept sending heartbeats, so the others waited for its blobs, its
slices and its votes.

**Fix.** `DiskWatchdog` probes the three threads that use the disk: transfers, blob maintenance and metadata commits. While one of
them has been blocked for 30 s, the node exchanges no messages and answers clients with 503. To the cluster that is a partition,
which it already handles. The node returns by itself. The watchdog counts ticks, so a paused process does not trip it.

A test of this fix found that a deletion of over 30 s tripped every node's watchdog. Each file now counts as progress
(`EachFileOfALargeDeletionIsAStepForTheWatchdog`).

**Rejected without a trial.** Reporting no free space: that moves the slice, but its new owner still waits for the blobs of a node
that seems alive. Exiting: a thread in uninterruptible sleep keeps the directory's lock.

**Cost.** A disk that needs over 30 s for one operation takes its node out of the cluster for the rest of that operation, and may
cause copies.

**Test.** `tests/cluster/test_hung_disk.py`.
