# A command run waits for reserved space that is already used

**Found by** an independent review of the fix of hang-107, run by a model.

**Symptom.** Beside a held run that had saved 24 of 28 slices, a tiny command run stalled although the disks had room.

**Cause.** The free space lacks what a run has written, and its whole reservation is subtracted too, as in admission.

**Fix.** While a command run has started and under 32 GiB are unreserved, the first live holder of each run lowers its `storage_bytes` to the estimate for its unsaved slices.

**Rejected.** Counting half of each reservation, or exempting small runs: an ensemble would take reserved space again. Lowering every reservation all the time: that is a register version
per run and 5 s in nights with ample space.

**Cost.** That version, under this condition only. The command run waits up to 5 s longer than necessary. The free space of another node is up to about 2 s older than the reservation, so what
is written in that time can be counted as free. The fix of [hang-793](hang-793-used-space-stays-reserved.md) closed that gap, and extended the rule to admission.

**Test.** `test_tiny_command_run_completes_beside_a_run_that_has_used_its_reservation`.
