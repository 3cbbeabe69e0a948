# hang-28: a wide solve was recomputed on a node with too few slots

**Found by** an independent test of the core, run by a model.

**Symptom.** A lost output of a job with `slots_per_solve = 2` never returned on a cluster whose nodes mostly had one slot.

**Cause.** The node that was asked for the blob queued the solve itself, and its scheduler ignores a task that is wider than the node.

**Fix.** That of [hang-6](hang-6-cancelled-recomputation.md): the solve goes first to the nodes that have the job's slots, memory
and model.

**Cost.** None of its own.

**Test.** `RepairTest.WideSolveIsRecomputedOnANodeWithEnoughSlots`.
