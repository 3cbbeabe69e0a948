# A gang and its hedge displace each other without end

**Found by** simulator seed 55003599, in an independent test run by a model. It also fails at c0cceca, and has not been tried on real nodes.

**Symptom.** The fine solves of one of two nodes die. A run of one long slice has no progress and no `stall_cause` for 16 simulated hours.

**Cause,** from the log. On the healthy node, a hedge takes a slot of the gang after about 60 s, as in hang-34. After 240 s more, the gang recruits that slot again,
and the hedge is cancelled. Both start from step 0 each time.

Seed 97014498 also restarts a gang on one node without end.

**Open.** No fix was attempted.

**Test.** `test_long_solve_ends_beside_a_node_whose_workers_die` replays the seed.

The protocol changes of format 5 gave that seed another schedule, in which it passes. Nothing fixed the bug, which now has no test.
Replay the seed at 906f353.
