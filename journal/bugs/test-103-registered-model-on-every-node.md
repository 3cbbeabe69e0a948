# test-103: a test expected one short run to use all three nodes

**Found by** a reading of the history, by a model. `test_model_registered_on_one_running_node_runs_on_all` had failed in 3 of 7 runs, and was changed to submit runs until each node had solved one.
That would also pass if a node could use the model only some of the time.

**Cause.** The test's assumption. Of 12 runs of its four slices, 10 used three nodes and 2 used two. Runs of the built-in model with those steps and slices each used one node. No document promises more.

**The product was right.** With solve slots on only one node, that node solves the first run of a model that is registered on node 1 alone, with the exact values. That holds for each of the three nodes.

**Test.** `test_only_node_with_slots_solves_a_model_that_is_registered_on_node_1`.
