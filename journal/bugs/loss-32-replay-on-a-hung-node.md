# loss-32: a node with hanging workers delayed the replay of a complete run

**Found by** simulator seed 5003098.

**Symptom.** Every copy of two slices' start states and outputs was corrupt, and the run was still degraded after 20 minutes.
The replay did advance. The seed's drains had all been undone by then.

**Cause.** The workers of one node hung, and it owned three of the five slices. A late task of an ended run causes no model fault, and each
hedge's result prevents a stall, so the slices stayed there. Every one of their tasks was a repair: it could not be stolen, waited for the
slot behind the hung tasks of two other runs, and was hedged only at the third expiry of its deadline ([hang-30](hang-30-simulated-liveness.md)).

**Fix.** Once a hedge has won a repair of an ended run, that slice submits ordinary tasks, as it does for a client's fetch, until its owner
finishes one itself.

Simulated seconds until all states of a run have two copies again, after the corruption of all of them:

| Nodes | Slices | Fine solve | No hung node, before and after | One hung node, before | After |
|---|---|---|---|---|---|
| 2 | 20 | 4 | 110 | 1,393 | 483 |
| 2 | 20 | 100 | 2,430 | 24,757 | 8,563 |
| 5 | 20 | 4 | 54 | 639 | 97 |
| 5 | 20 | 100 | 1,525 | 9,493 | 3,266 |

Three real nodes on a busy host, with all blobs of 8 slices deleted and one node's workers stopped by `SIGSTOP`, always restored the outputs.
With solves of 2 s, that took 44, 105 and 124 s before, and 51, 53 and 77 s after. With solves of 1 s and a looser tolerance, both took 17 to 22 s.
These trials are too few to show a gain.

**Not tried.** A model fault or a decline would move the slices. Both expire for an ended run, and a slice that moves back may need its
predecessors replayed again, which kept the replay of hang-30 from ending.

**Cost.** Those tasks compete with active runs at their run's priority, instead of using idle slots.

**What remains.** Each slice of the hung node still waits for its first hedge as before, also behind other runs' hung tasks.
That node gets no model fault until an active run uses it.

**Test.** `RepairTest.ReplayOnAHungNodeIsHedgedEarlyAfterAHedgeHasWon`.
