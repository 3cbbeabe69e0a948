# hang-798: a slice that fits the disk backs off after it has shared it

**Found by** an independent review of the fix of [hang-860](hang-860-backoff-of-an-advancing-slice.md), run by a model.

**Symptom.** Of two `latency` runs on one compute node, one completed, and the other waited beside 71 MiB of free space. In the simulator, one such run takes 60 s on a cache of 72 states,
and two took over 800 s on two of three seeds.

**Cause,** by reading. `SpaceBackoff` also counts the exhaustions that another run's blobs have caused. Each one raises the free space that ends the backoff early, until that exceeds the disk.

**Open.** No fix has been tried. Ending the backoff whenever another run ends would let a slice that never fits disturb each run of a stream, as in [hang-283](hang-283-iterating-run-starves-others.md).
A fix has to know whose blobs filled the disk.

**Test.** `test_iterating_runs_that_fit_a_cache_one_at_a_time_do_not_back_off`, an expected failure.
