# Nine silent storage nodes cannot be removed

**Open.** Found by a review of the removals, run by a model.

**Symptom.** While nine storage nodes are silent, or half of a smaller cluster, the removal of any is refused. A slice that no node can recompute also blocks removals.

**Why no fix exists.** Nine nodes can be a majority of a run's 16 holders. If they are only cut off, they can acknowledge that run and save its slices, and the other nodes receive exactly the messages that they would if the nine
were lost. A removal would then destroy an acknowledged run. Only an operator can know that they are stopped, and `cluster recover` takes that assurance.
The lost slice is [loss-37](loss-37-removal-beside-a-slice-without-copies.md): the leaving nodes may be the last that can recompute it, and deleting the run ends the wait.

**Tests.** `test_one_of_nine_silent_nodes_can_be_removed` and `test_silent_half_of_the_nodes_can_be_removed`, which are expected to fail.
