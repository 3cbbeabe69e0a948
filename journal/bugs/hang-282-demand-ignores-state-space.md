# The demand ignores the disk space for states

**Found by** an independent test of the fixes for fleets and disk space, run by a model.

**Symptom.** `compute_demand_slots` stayed 0 while a run waited, since the storage nodes with slots had space for under four of its states. A job could also get a CPU class whose nodes lacked that space.

**Cause.** `can_accept_solve` called `is_equipped`, which does not check the space.

**Fix.** It calls `has_resources`, as the placement does. That change was made while the test of the earlier commit was running; both of its scripts pass with it.

**Cost.** None.

**Test.** `FleetDemandTest.StorageSlotsCountOnlyIfTheyCanSolveTheRun`.
