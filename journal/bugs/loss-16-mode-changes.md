# loss-16: one node acknowledges a drain or removal alone

**Found by** an independent test of client histories, run by a model.

**Symptom.** An acknowledged removal was lost with one disk. A `resume` through an isolated node with a fast clock undid a later
drain. An isolated node removed the two others, and then cancelled a run that they had completed.

**Cause.** The node that got the request stored the mode, ordered it by its wall clock, and answered.

**Fix.** A change first merges the entries with those of a majority, and changes nothing if that fails. It then writes the highest
version plus one, and is acknowledged once a majority of the remaining nodes has fsynced it. No clock is involved. At equal
versions `draining` wins, so a failed `resume` cannot undo an acknowledged drain. A node with a later roster does not count.

Dead nodes that are being removed cannot vote, or the survivor of three could never recover. `cluster remove` therefore asks each
named node itself. It removes those that do not answer in one change, and the others one at a time, which a minority cannot do.

**Cost.** Two rounds per change, and none without a majority. A program that removes most nodes over HTTP must name them in one
request. The removal of a node that has just failed may wait until it counts as dead.

**What has no fix.** The operator removes a majority that is cut off from the client too. The survivors and the client then see
exactly what they see if those machines are destroyed, and there the removal must succeed. The first form of this argument
ignored the client, whose own probe refutes it for a partition between nodes only. Other attempts:

| Idea | Why it fails |
|---|---|
| A `--force` flag | The operator who believes that the machines are lost passes it. |
| Leases | The majority would have to stop whenever it loses the minority, so one failure would stop the cluster. |
| Requiring a refused connection | A destroyed host refuses nothing. |
| A witness or a power switch | It is a coordinator outside the product. |

**Tests.** `tests/cluster/test_node_modes.py` and `RegressionTest.LaterModeChangeWinsOnANodeThatMissedTheEarlierOne`.
`tests/known_issues/test_node_modes.py` shows the remainder.

**Independent check.** An independent test, run by a model, checked the argument above, and found three cases outside it.
`tests/cluster/test_node_modes.py` has a test of each.

| Case | Fix |
|---|---|
| A domain with most nodes, but no quorum, removed the others one at a time. | `cluster remove` refuses a node that answers the client but counts as dead. A node that counts as alive must confirm its removal, unless a quorum does. |
| A node that answered the probe with 401 or 503 counted as lost. | Such a node counts as running. |
| A partitioned node with an outdated roster removed two stopped nodes alone. | The command reads the roster of every node in `api_urls`, and skips a node whose roster lacks members. |

A cut-off node that still runs must now be stopped before its removal, and the command waits for the timeout of any silent
node in `api_urls`.

A later test found that `cluster remove` ignored answers at URLs that a node does not advertise, as through a tunnel. Any answer
under the node's name now counts (`test_removal_counts_answers_at_the_clients_own_urls`).

**Over HTTP, and with an outdated roster.** A cut-off node acknowledged a removal over HTTP without a quorum, on its own view alone. Such a
removal now needs `permanently_lost`, with which the caller states that it does not reach those nodes either. That reduces this form to the one above that has no fix
(`test_permanently_lost_removes_no_majority_that_is_only_cut_off`).
`cluster remove` sets it after its probe, unless `api_urls` has a silent URL that no member of that roster advertises. The cost: a program that removes
half of the nodes or more must send the key, and a stale URL blocks such a removal until it is deleted.

An independent test, run by a model, found that each node outside `api_urls`, removed or lost, accounted for one silent URL as its possible alias.
No alias is assumed any more, so a client with tunnels or other host names must first delete the lost nodes' URLs. A removed node's URL counts as
unknown too, since its host may have joined under a new name, except in a directory of `cluster up`, which reuses no URL.

The next independent test, run by a model, found that a URL which answered with 401 or 503 counted as known, although it had sent no roster. It now
counts like a silent one (`test_error_response_outside_the_roster_prevents_removal_without_a_quorum`).

If the client knows no later member either, node and client see exactly what the last survivor of a cluster that never grew sees, and its
removal must succeed. Only refusing every join while a member is absent would exclude that, and a dead node could then not be replaced.

## A refused removal took effect

**Found by** independent tests, run by models.

**Symptom.** With 1 of 3 or 2 of 5 nodes down, `cluster remove` of a running node exited with 3. That node stopped for good nevertheless, and every run answered 503.

**Cause.** The leaving node voted in the first round, but not in the second, which follows the write. A failure of the second round was certain, and came too late.

**Fix.** The first round also needs a majority of the remaining nodes. The condition for an acknowledgement is unchanged. A fault between the rounds can still fail
a change that takes effect, so each error says which round failed, and `cluster remove` reports such an attempt even if a later one was refused.

**Cost.** None.

**Tests.** `test_refused_removal_of_a_running_node_has_no_effect` and `test_failed_removal_says_whether_it_may_take_effect`.

## An acknowledged removal made every run unavailable

**Found by** an independent test of that fix, run by a model. 8fb0f03 has it too.

**Symptom.** With 1 of 4 or 2 of 6 nodes down, `cluster remove` of a running node succeeded. Every run then answered 503 until an absent node returned.

**Cause.** The remaining nodes were a majority of the new roster, but not of a record's holders, among which the removed node counts until it is replaced.

**Fix.** If a leaving node is alive, the first round needs the answers of all remaining nodes, or of as many as a majority of the present roster.
The removal of dead nodes is unchanged.

**Cost.** Such a removal must wait until an absent node has been restarted or removed. The rule counts nodes, so it does not cover a record
whose holders are only some of them. [hang-38](hang-38-removal-during-an-outage.md) has the cases that remain.

**Test.** `test_refused_removal_of_a_running_node_has_no_effect`, with four and six nodes.

**A changed test.** Three of 2,000 simulator seeds requested such a removal beside a destroyed node, and repeated it for ever. The simulated operator
now follows the error's advice there too, and also removes the destroyed node. No check has changed.

**After 906f353.** These fixes were replaced, and what remained was closed: see [removal-fence](../removal-fence.md).
