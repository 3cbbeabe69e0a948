# A compute node does not pass on a response over 16 MiB

**Found by** a review of the code, run by a model.

**Symptom.** Such a list got 503 from every compute node.

**Cause.** The response had to fit in one message.

**Fix.** The storage node keeps it, and the compute node reads it in parts of 4 MiB.

**Cost.** An unread response stays in memory for 60 heartbeat intervals.

**Test.** `LargeResponseTest.ComputeNodeListsTheSameRunsAsAStorageNode`.
