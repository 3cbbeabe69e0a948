# hang-1: every gang leaked its coordinator process

**Found by.** Two independent tests, of gangs and of limits, each run by a model.

**Symptom.** Each gang left one process, 47 MiB at full size, and 6 descriptors, until the node ran out of either.

**Cause.** `GangHost::end_gang` ended the attempt and never called `GangAttemptHost::end_gang`. Only a unit test
called that function, and the simulator has its own.

**Fix.** `GangHost::end_gang` calls it, with or without an attempt. The coordinator then returns to the worker pool,
whose limits on idle workers apply. A silent coordinator is now really replaced.

**Cost.** None.

**Test.** `test_gang_coordinators_return_to_the_worker_pool` counts the child processes of real daemons.
