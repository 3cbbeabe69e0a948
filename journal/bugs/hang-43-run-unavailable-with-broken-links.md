# A run is unavailable with one of eight nodes cut off

**Found by** simulator seed 97007992. It also fails at c0cceca, and has not been tried on real nodes.

**Symptom.** Several links are broken, and one node cannot join. A request for one run gets 503 for the simulator's 300 s, since too few of its eight holders answer.

**Cause.** Not established.

**Open.** No fix was attempted.

**Test.** `test_run_is_available_with_one_of_eight_nodes_cut_off` replays the seed.
