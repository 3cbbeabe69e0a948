# Runs that fit a cache one at a time wait beside the empty node

**Found by** an independent test of the fix of hang-283, run by a model.

**Symptom.** Four iterating runs together filled a cache of 24 states. Two of them then waited 600 intervals, although the others had completed.

**Cause.** The backoff ended early only with more free space than in any attempt, and an attempt had begun on the empty disk.

**Fix.** It also ends once the slice's blobs and four states fit. Each further exhaustion adds a quarter of those blobs, so a run that does fill the disk by itself still comes to rest.

**Test.** `SpaceBackoffTest`.
