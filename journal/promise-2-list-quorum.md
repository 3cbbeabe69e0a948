# promise-2: a list omits a run, or fails although every run is available

**Found by** independent tests of client histories and of the operator's tools, run by models.

**Symptom.** Two of five nodes listed the runs without one that the other three had acknowledged. With domains of 1, 1 and 2 nodes,
lists failed while the largest was down.

**Cause.** A list needed a majority of the nodes to seem alive, and answers from half of those. Neither is the quorum that creates runs.

**Fix.** Up to 17 nodes, the answers must intersect every majority of every possible group of holders. At any size, live
nodes that form such a quorum suffice to attempt the list.

**Cost.** Where some possible group has lost its majority, the list fails, instead of showing those runs as `unavailable`.

**Limits.** Above 17 nodes a list still asks only the node's neighbours, as the guarantees say.

**Tests.** `tests/test_run_lists.py`.
