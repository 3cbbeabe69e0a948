# hang-798: a slice that fits the disk backs off after it has shared it

**Found by** an independent review of the fix of [hang-860](hang-860-backoff-of-an-advancing-slice.md), run by a model.

**Symptom.** Of two `latency` runs on one compute node, one completed, and the other waited beside 71 MiB of free space. In the simulator, one such run takes 60 s on a cache of 72 states,
and two took over 800 s on three of six seeds.

**Cause.** `SpaceBackoff` also counts the exhaustions that another run's blobs have caused. Each one raises the free space that ends the backoff early, until that exceeds the disk.

**Fix.** Once a slice has filled a node's disk, the node adds up the blobs of the other runs' slices in each interval. If those have had two of its states or more, its backoff ends
12 intervals after they have gone, when their files are deleted. A run that backs off counts with nothing, and one that resumes counts at once, so waiting slices resume one at a time.
The rule only ends waits, so it cannot deadlock.

The two runs then took 194 to 223 s. On a real tmpfs, the review's case completed in 9 of 9 trials; it had stalled in 2 of 9.

**Failed attempt.** Retrying only after an exhaustion that was itself shared. A slice that barely fits also fills the disk with its own run's other slices: three runs on 48 states still waited on two of six seeds.

**Cost.** A slice that fits no disk fills each shared one up to three more times. Without that limit it would disturb each run of a stream with gaps, as in [hang-283](hang-283-iterating-run-starves-others.md).

**Limit,** as in hang-860. Where the last slices need 42 to 45 states and the cache has 44, they still wait on some seeds, after they have filled the empty disk alone.

**Tests.** `StateSpaceTest.RunsThatFitOneAtATimeEndWithoutABackoff` and `SpaceBackoffTest.SliceIsRetriedThreeTimesOnceOtherRunsHaveLeft`.
