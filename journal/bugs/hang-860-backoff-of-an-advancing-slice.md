# hang-860: an iterating run that fits its caches waits 10 minutes for each of several slices

**Found by** a model that traced the stall of `SmallCacheTest` in [hang-581](hang-581-tiny-claim-stops-a-large-run.md), by a sweep over cache sizes and seeds in the simulator.

**Symptom.** The split `reduced-chain` run of that test takes about 300 s on two caches of 45 states. With either margin of hang-581, it took 860 s or more on each of six seeds, and on one of them over 30 minutes.
Up to 63 states, some seeds took 600 s longer than the others.

**Cause.** The last slices need over 40 states. The blobs of the slice that has just been saved stay for 10 intervals, so the next one often exhausts the disk twice while it advances.
`SpaceBackoff` took any second exhaustion for a slice that does not fit.

**Fix.** An exhaustion counts only if the slice's log has no more bytes of blobs than at an earlier one. The 42 runs on 45 to 63 states then took 161 to 357 s.

**Failed attempt.** Counting the slice's remaining blobs as free space when the backoff is checked. Of those 42 runs, over half still waited.

**Cost.** A slice that fits no cache fills each one at least once more before it rests.

**Limit.** On 42 states or fewer, where the slice barely fits or does not, the run still waits, with the `stall_cause` that names the disk space.

**Tests.** `StateSpaceTest.SliceThatBarelyFitsAndKeepsAdvancingIsNotDelayed` and `SpaceBackoffTest.SliceThatAdvancesInEachAttemptDoesNotWait`.
