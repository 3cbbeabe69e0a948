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

**Fix.** The check of [loss-30](loss-30-removal-of-the-only-holder.md) also refuses the removal of a live node if

- a record that it holds has an absent holder, and the live ones that remain are no majority (the first case);
- the settled roster has a live quorum only with it, while another node is absent (the third case);
- an active run would keep less than half of its holders, as in the separate removals that hang-39 left open.

None of these applies to dead nodes, so the removal that ends an outage is never refused.

**Cost.** Such a removal gets 503 until the absent nodes are restarted or removed, or the earlier removals are repaired.

**Concurrent removals.** The check took no lock. Three concurrent requests to two of five nodes failed an active run with `record_lost` in 2 of 6 trials.
That became [loss-35](loss-35-concurrent-removals.md).

**The simulated operator** at first reconnected and removed nodes whenever the new error advised it, so a wrong refusal could pass, and it sent no joint
removal of live nodes. It now decides from the injected faults, and sends the joint request first. That also corrects seed 96001152, in which a
destroyed node blocked the repair of a record with one holder, and the error lacked that advice. A wrong refusal of only the joint request still passes.

**Tests.** `RemovalTest` and `tests/cluster/test_removal_sequences.py`.
