# A removal ended beside a slice without copies

**Found by** simulator seed 52000499, one of three failures in 3,000 new seeds at 44ac245. The others are hang-50 and promise-70.

**Symptom.** Three nodes are being removed. Faults corrupt the copies of one saved slice on all three, and each notices at 109 s.
At 119 s the removal of one takes effect, although no remaining node has that slice. A removal should await its recomputation.

**Cause.** Not established. The run stops at the violation, so it does not show whether the slice could still be recomputed.

**Test.** `test_removal_awaits_a_slice_whose_copies_are_all_corrupt` replays the seed.
