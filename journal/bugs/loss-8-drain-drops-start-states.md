# loss-8: a drain dropped the only copies of start states

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** Two nodes were unreachable for 10 s as their drain began. Both became "safe to stop" while 4 of 40 start states
existed only on their disks.

**Cause.** A start state without a live copy counted as needing none, and `SliceReplicator` then unlisted the copies on draining
nodes. One node's denial also unlisted the untrusted copies of other nodes.

**Fix.** A start state always needs two copies. A copy is unlisted only if its disk is retired, its own node denies it, or two live
and trusted copies exist. When requests keep failing, each draining or restarted holder is asked to verify its file, so that a
corrupt copy does not hold up a drain.

**Cost.** A drain waits while a state's only copies are on unreachable nodes, until they return or the state is recomputed.

**Tests.** `RepairTest.DrainCopiesTheStartStatesOfNodesThatWereUnreachable`. The opposite case is
`RegressionTest.DrainEndsAlthoughBothCopiesOfAStartStateAreCorrupt`.
