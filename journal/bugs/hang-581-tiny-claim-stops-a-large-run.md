# A tiny run's claim stalls a run that fits its node

**Found by** an independent test of recorded histories, run by a model.

**Symptom.** A run stalled after its first slice on a cache of 4.75 states, beside a run with states of 2 KiB.

**Cause.** Since the fix of hang-406, any other claim raised a frontier's need from two to four of its own states.

**Fix.** The margin beyond two states is at most the size of the other claims.

**Test.** `test_claim_of_a_tiny_run_does_not_stop_a_run_that_fits`.

## A regression

That margin was one state smaller than before beside a claim of one state, and `SmallCacheTest` stalled with `reduced_chain_1_split`. The margin is now twice the other claims, up to two states, which is
the former one for states of equal size. The stall had [another cause](hang-860-backoff-of-an-advancing-slice.md), which that margin only hid for one seed.
