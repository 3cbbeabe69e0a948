# hang-701: a run saves nothing beside one delayed storage node and one without space

**Found by** an independent test of recorded histories, run by a model.

**Symptom.** Of three storage nodes, one had bad links and one had 12 MB free. A run with states of 16 MiB was accepted, and waited for a second copy for good.

**Cause.** A node with bad links is excluded if two other failure domains accept data, whatever the size of a run's states.

**Fix.** Once a node has answered that it lacks the space for a blob, the nodes with bad links are the last candidates for that copy.

**Cost.** Such a copy is slow.

**Test.** `BadLinksTest.NodeWithBadLinksGetsTheCopiesForWhichTheOthersLackSpace`.
