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

**Regressions.** An independent test of this fix, run by a model, found that `plan` and `/metrics/cluster` failed with the
list, so the alert for unavailable runs never fired. They promise no complete list, and again need only a majority of the nodes
(`test_metrics_and_plan_need_only_a_majority_of_the_nodes`).

**Open.** `list` and the drain status fail although every stored run answers, if the absent nodes are half of a possible
group, or fewer after a restart of the others. If those nodes are only partitioned, they may have acknowledged a run. Undoing the fix
would omit that run silently, which is worse than an error that names the nodes. `tests/known_issues/test_run_lists.py` shows it.
