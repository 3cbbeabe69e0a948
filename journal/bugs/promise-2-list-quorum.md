# promise-2: a list omits a run, or fails although every run is available

**Found by** independent tests of client histories and of the operator's tools, run by models.

**Symptom.** Two of five nodes listed the runs without one that the other three had acknowledged. With domains of 1, 1 and 2 nodes,
lists failed while the largest was down.

**Cause.** A list needed a majority of the nodes to seem alive, and answers from half of those. Neither is the quorum that creates runs.

**Fix.** Up to 17 nodes, the answers must intersect every majority of every possible group of holders. At any size, live
nodes that form such a quorum suffice to attempt the list.

**Cost.** Where some possible group has lost its majority, the list fails, instead of showing those runs as `unavailable`.

**Limits.** See [above 17 nodes](#above-17-nodes).

**Tests.** `tests/cluster/test_run_lists.py`.

**Regressions.** An independent test of this fix, run by a model, found that `plan` and `/metrics/cluster` failed with the
list, so the alert for unavailable runs never fired. They promise no complete list, and again need only a majority of the nodes
(`test_metrics_and_plan_need_only_a_majority_of_the_nodes`).

## Lists that can be proven complete

The first fix demanded a creation's quorum of a list too, and so refused lists that were provably complete.

- A list need only intersect each creation's quorum, not another list's. Groups other than those of three and five create a run
  with more than a bare majority or are even, so 4 of 7 answers suffice, and 3 of 7 or 3 of 6 that have caught up. A node
  in a minority still answers 503 if any run is unavailable to it, so that the client tries another.
- A drain asks only what one node stores. If that node answers and has no data of a run outside its catalog, no
  other run matters.
- The answers now include accepted creations, whose holders may differ from the group. Those holders must answer too.

The simulator checks every such list of up to 17 nodes for completeness. It used to check only those to which all nodes had
contributed. **Tests.** `RecordQuorumTest.BareMajorityOfALargeOddGroupListsTheRuns`, `HalfOfTheNodesListTheRunsThatTheyServe` and
`ReferencesOfAnAnsweringNodeNeedNoCompleteList`.

An independent test of this change, run by a model, found two faults in the proof:

- A node with an outdated roster counted an answer from one that had handed over to new members, and omitted their run. Only
  answers under the same roster count now, so a list can fail for a moment after a join (`AnswerUnderAnotherRosterProvesNoListComplete`).
- An abandoned creation counted its retired holders as silent forever, so one more failure blocked all lists. Once the roster has
  settled without them, they count as denials (`AbandonedCreationWithARetiredHolderBlocksNoList`).

## Above 17 nodes

A list asked only the node's neighbours, and so omitted a run that the gossip had not yet brought to them, with no fault at all.

**Fix.** It asks every live storage node. A majority of a run's holders knows of its creation before the acknowledgement, so one answer of those suffices.
The periodic lists of forecasts and of the runs' metrics still ask only the neighbours.

**Cost.** One call per storage node and list, with at least 1 KiB of hashes, and a wait of up to 1 s for a node that has just fallen silent.

**Still open.** If all those holders are silent, the run is omitted. Any nine silent nodes can be such a majority for some request ID, and the others receive the same
messages whether the nine are down or cut off with a new run. A proof would therefore refuse every list of a large cluster that has lost nine nodes, so the list answers.

**Test.** `RecordQuorumTest.ListOfALargeClusterHasARunThatNoNeighbourKnows`.

## Open: lists that cannot

Take domains of 5, 1 and 1 nodes, where a of the first and c of the third are silent. For a fifth of the request IDs they are a
majority of the group. In one history they are down. In another they are cut off together, and have acknowledged such a run. The
other five receive the same messages in both, so any list that they give omits an acknowledged run in the second. The same holds
if only a is silent, and c has since restarted or lost its disk: they may have created the run before that, and c may have forgotten it.

The only remedy is to forbid that creation, by requiring one cluster-wide quorum for all acknowledgements. Every such quorum
refuses submissions that succeed today, since here it must exclude either {a, c} or the other five. We kept the
submissions, and the error that names the silent nodes. `tests/known_issues/test_run_lists.py` shows it.

An independent test of the operator's tools, run by a model, met the second form in plain use: domains of 2, 2 and 1 nodes, one
drained and stopped, and a rolling restart. A drained node still votes on creations, so the argument holds for it too. Two designs
would avoid that, and neither was built. Taking it out of the voters is a change of the roster, which might then never settle if other
nodes are down. Requiring two active domains to store each new run needs proof that the drained node has handed over its earlier ones.

The [catch-up for one run](loss-9-old-disks-of-one-domain.md#regression-a-restart-of-all-nodes-with-three-absent-ones) does not help a list, which
speaks of all IDs. For some, the stopped node and a restarted one are 2 of 3 holders, so only the restarted disk could show such a run, and it may be an
old one. Answering would need a smaller quorum. `test_rolling_restart_while_a_node_is_down_blocks_no_list` shows this form.

## An abandoned creation after the cluster has grown

**Found by** an independent test of the fix for retired holders, run by a model. Submissions were interrupted on three nodes, the cluster
grew to seven, and two of the first three stopped. Statuses and submissions answered 200, and lists 503. 5c25769 passed that case.

**Cause.** That fix exempts only retired holders, but an undecided creation keeps its first holders forever.

**Rejected.** Exempting all holders once a later roster has settled. Two cut-off holders can acknowledge, after the handover, a run that
they accepted before it.

**Fix.** The list knows that run's ID, so it shows the run as `unavailable`, as its status does, instead of failing.

**Cost.** While those holders are down, the list and the metrics count a run that may never have been created.

**Test.** `RecordQuorumTest.AbandonedCreationBlocksNoListAfterGrowth`.

A later independent test, run by a model, found that such an entry also blocked the drain of any live node. A drain now ignores it if the node is none of
its holders and has answered that it has no blob of an unpublished run (`RecordQuorumTest.AbandonedCreationBlocksNoDrainOfALaterNode`). The entry itself
stays until the holders return or are removed. Deciding it in the background would start a run whose submission has failed, or needs a new outcome for it.

## What a fix needs

Each open form needs another quorum for the creation of runs. None was built.

| Form | Change | Price |
|---|---|---|
| Silent or restarted nodes could have created a run | An acknowledgement also waits until a majority of all storage nodes has stored the run's ID. A list then needs any such majority that has caught up. | Submissions fail without that majority. Stored runs must reach it before a list may rely on it. |
| A drained node is stopped | It leaves the voters by a change of the roster, after it has handed over its records. | The change may not settle while another node is down. |
| Above 17 nodes | The first change, and a list that fails without that majority. | Each submission writes to over half of the nodes. |
