# hang-7: a node stole a solve that needs more slots than it has

**Found by.** An independent test of gangs and workers, run by a model.

**Symptom.** A run with `slots_per_solve = 4` stayed queued on an idle cluster, without a `stall_cause`.

**Cause.** A lender grants its present best task, which need not be the one that it offered, and checked only the
model. The thief renewed the grant forever as waiting for a slot.

**Fix.** Stolen and pushed solves share `can_delegate`, which also requires the slots and the memory. A thief abandons
a grant that it is not equipped for, in case the lender has its roster entry from before a restart.

**Cost.** None.

**Test.** `SmallNodeTest.GetsNoSolveThatNeedsMoreSlotsThanItHas`. `test_wide_solve_stays_off_nodes_with_fewer_slots`
has the same jobs on real nodes, where the bug was a race.
