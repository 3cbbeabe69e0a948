# The removal of a running node during an outage makes runs unavailable

**Found by** two independent tests of the [check before a removal](loss-16-mode-changes.md#an-acknowledged-removal-made-every-run-unavailable), run by a model.

**Symptom.** While a node is absent, `cluster remove` of a running node succeeds, and requests that worked before get 503. Nothing is lost.

| Case | Unavailable | Cause |
|---|---|---|
| Domains of 3, 1 and 1 nodes; one single node is down, and the other is removed. Also in 8fb0f03. | Runs and submissions | `keeps_runs_available` counts 3 of 5 nodes, but each record has three holders, of which one remains. |
| 1 of 6 or 2 of 8 down, and one command names two running nodes; 2 of 6 down, and it names a dead and a running one. Also in 8fb0f03. | Runs | The command sends the removals without a pause. The second check counts the roster without the first node (3 of 5), which the records still list (3 of 6). With 10 s between the removals, all runs stayed available. |
| 2 of 7 down, and a running node is removed. | Submissions | The check accepts 4 of 7. The settled roster keeps the removed node, and a new ID in a group of seven needs an [extra vote](hang-37-bare-majority.md). |

The first case ended when the absent node returned, and the second when it was removed.

The fix of [hang-39](hang-39-removal-of-most-running-nodes.md) corrects the second case.

**Open.** No fix of the others was attempted. The check could also require a quorum of the settled roster without the leaving nodes, and count
removed nodes that records still list. A stricter check can refuse the removals that end an outage, and the last change of this one
already stalled three simulator seeds.

**Tests.** The tests of hang-38 in `tests/known_issues/test_node_modes.py`.
