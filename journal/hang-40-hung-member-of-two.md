# A split run does not advance beside one node with hanging workers

**Found by** simulator seed 95028427, one of 50,000. It has not been tried on real nodes.

**Symptom.** Of three nodes, one is removed and another's workers hang. A run stays at 0 of 8 slices for the simulated hour.

**Cause.** Not established. In the log, the healthy node forms a gang with the hanging one about once per minute, and each attempt suspends the unsplit
solve of slice 0, which never ends.

**Open.** No fix was attempted.

**Test.** `test_run_advances_beside_a_node_with_hanging_workers` replays the seed.
