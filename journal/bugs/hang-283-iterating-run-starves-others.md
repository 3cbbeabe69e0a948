# An iterating run that fits no cache starves the runs that fit

**Found by** an independent test of the fixes for fleets and disk space, run by a model.

**Symptom.** A sequential run of 9 s took over 140 s beside a Parareal run whose checkpoint needed more than the 7 states of each cache.

**Cause.** A frontier may use the whole disk. The node then left all runs of that state size, released the blobs, returned, and filled the disk again.

**Fix.** `SpaceBackoff`: after a slice of more than four states has exhausted a node's disk twice, it waits there for 600 intervals, or eight times the attempt, or until the node has more free space than in any attempt.
It keeps no blobs meanwhile, moves to nodes that have not tried it, and its `stall_cause` names the disk space.

**Rejected.** A fixed limit on a slice's states: the number of sweeps is not known in advance, and many such runs do fit.

**A regression.** The first version read the run's state size in the tick of a restored slice that had no definition yet, which crashed the daemon. `tests/runs/test_queue.py` showed it.

**Cost.** A run whose slice fits only just may wait 10 minutes if other runs took the space twice.

**Test.** `test_iterating_run_that_fits_no_cache_does_not_stop_another`.
