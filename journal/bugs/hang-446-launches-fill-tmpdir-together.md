# Launches that fitted TMPDIR only one at a time never ended

**Found by** an independent test of small nodes, run by a model. It was never released.

**Symptom.** Four runs on a node with four slots, and space for one launch, saved no slice in 73 s.

**Cause.** The fix of wrong-143 aborts all launches on a full file system, and they all started again together.

**Fix.** A local failure beside other command tasks halves the number that the node starts. Successes double it again, and each doubling that fails needs twice as many. A failure of a lone task removes the limit, since it has another cause.

**Rejected.** A lock among the workers: a suspended one would hold it.

**Cost.** After one such failure, a node needs a few slices to use all its slots for command models again.

**Test.** `LaunchLimitTest`, `test_runs_whose_launches_fit_one_at_a_time_complete`.
