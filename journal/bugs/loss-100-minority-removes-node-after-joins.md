# Joins during a partition let a minority remove a node

**Found by** a review of [promise-95](promise-95-modes-across-rosters.md), run by a model, and then scripted in the simulator.

**Symptom.** A removal passes its first rounds with all seven nodes. During its check, three are cut off, and four new nodes join them. These seven of eleven store the fence and retire
the node, while the other four still acknowledge its resume.

**Cause and fix.** Those of promise-95: the fence's rounds needed only a majority of the caller's roster.

**Test.** `ModeOrderTest.MinorityThatNewNodesJoinDuringARemovalWritesNoFence`.
