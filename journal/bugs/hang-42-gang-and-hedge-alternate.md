# A gang and its hedge displace each other without end

**Found by** simulator seed 55003599, in an independent test run by a model. It also fails at c0cceca, and has not been tried on real nodes.

**Symptom.** The fine solves of one of two nodes die. A run of one long slice has no progress and no `stall_cause` for 16 simulated hours.

**Cause,** from the log. On the healthy node, a hedge takes a slot of the gang after about 60 s, as in hang-34. After 240 s more, the gang recruits that slot again,
and the hedge is cancelled. Both start from step 0 each time.

Seed 97014498 also restarts a gang on one node without end.

**Fix.** The first two rules of [hang-34](hang-34-long-first-tasks.md): a gang that makes progress gives up no task for a hedge, so the two cannot alternate.

**Test.** The seeds have other schedules since format 5, and were not replayed. `GangBesideFaultyNodeTest` scripts their situation, with and without a timing. Without the rules, five
of its eight runs take 3,940 to 4,380 s for a slice of 1,800 s, and with them all take under 3,600 s. It does not reproduce the endless form.
