# hang-1003: a run stalls if its first holder has no route to the slice's owner

**Found by** an independent test with a history checker, run by a model.

**Symptom.** Two compute nodes reached only node-00 of four storage nodes, and the link between node-00 and node-01 was broken. The 5 of 16 runs whose first holder was node-01 had no slice
after 180 intervals, and no `stall_cause`.

**Cause.** Only the first live holder prompts the frontier, or asks for a continuation's start. Gossip kept the owner alive for it, but no single relay connected them. Only an owner detects a stall.

**Fix.** The other holders do the same every 30 intervals while the frontier stays unchanged.

**Cost.** One message per further holder, run and 30 intervals, while a slice takes longer than that.

**Open.** In 9 of 26 trials on real processes, one of the 16 runs had still not ended after 110 to 180 intervals. It now had a `stall_cause`: its first slice was solved on a compute node, and waited for
a copy or for the record. It completed once the links returned. The cause was not found, and 25 seeds of the simulator do not show it. One relay does not connect all nodes here, which the fault model assumes.

**Test.** `BadLinksTest.RunsCompleteIfTheirFirstHolderSharesNoRelayWithTheComputeNodes`. The open part is intermittent, and has none.
