# Runs were unavailable with most nodes up

**Found by** an independent test with a history checker, run by a model.

**Symptom.** Two of 16 nodes rebooted for 20 s while 7 others were lost. With 9 nodes up, every run answered 503.

**Cause.** Without a spare node, a holder was dropped after 14 s of silence. The 7 were then half of 14 holders.

**Fix.** A dead holder stays until it is replaced, drained or removed.

A test of this fix found that a node that had just started added long-dead nodes, which then stayed. Suspected nodes are no
longer added. That alone left 4 of 20 records with dead holders, so a group also does not grow while a holder is only suspected.
`ReconfigurationTest` has a case for each.

**Cost.** A cluster without spare nodes that gradually loses half of them now needs `cluster remove` for its stored runs, as it
did for new ones. If it loses more than half before that, its active runs fail.

**Tests.** `RecordQuorumTest.SevenLossesDuringTwoRebootsLeaveTheRunAvailable`.
`ReconfigurationTest.RecordWithoutSpareNodesKeepsDeadHoldersUntilTheirRemoval` replaces the test of the shrinking.

## A holder that missed the creation

**Found by** an independent test with a history checker, run by a model. One of three nodes was cut off during a run, and another
failed. The run answered 503 although the two live nodes had never restarted.

**Cause.** Every replica that began with a decided register had to catch up, which needs both other holders.

**Fix.** A first holder needs no catch-up for a run that is newer than its node's own catch-up. It cannot have forgotten an
acknowledgement, and replaces no other holder. This has no cost.

**Tests.** `RecordQuorumTest.HolderThatMissedTheCreationInAPartitionNeedsNoCatchUp` and `HolderThatForgotTheCreationNeedsACatchUp`.

## Still open: a restart while one of three holders is down

R is down, and Q restarts. P cannot tell that from this history: P is cut off for a moment, Q and R decide a cancel, R dies, and Q is
restored from a snapshot of just before the cancel. P and Q have the same state in both. A marker of a clean shutdown does not
help, since the snapshot can contain one, and start numbers show only rollbacks across a start that P has seen. Answering would
undo an acknowledged cancel with one old disk, so the run answers 503 until R returns or is removed.

An independent check, run by a model, narrowed this. It holds only if Q restarts before P and Q can agree on R's absence. After that
they could drop R, as `cluster drain` does, and stored runs would survive Q's restart. Doing so automatically is the fault above:
if R returns and P dies, two of three nodes are up and the run is unavailable. It would not help submissions either.

No rule serves both. Consider any time at which R has been silent to P and Q, for however long. Either Q and R may then decide
without P, or they may not. If they may, P and a restarted Q must wait for R, by the history above. If they may not, a partition
that moves from R to P stops a run although two of three nodes are connected and none has restarted, which breaks guarantee 7.

The larger forms are the same history with domains for nodes. With 3 of 9 holders silent, they and 2 restarted ones of one domain
are a majority, as are 6 of 16 and 3. That majority may have decided a cancel just before the domain was restored from snapshots.
Answering would let the old disks of one failure domain outvote an acknowledged decision.

Uneven domains have smaller groups, and so the smaller forms: 6 nodes in domains of 3, 2 and 1 create a run on 3 holders. An
independent test with a history checker, run by a model, saw one restart block submissions there, with two nodes of the largest
domain down. `RecordQuorumTest.DISABLED_RestartInUnevenDomainsWithAbsentNodesBlocksNoSubmission` confirms it.

## One absent node of five

Seed 7310232 failed at c0cceca, and was not exempted; a later change of its removals hides the case. All five holders of a record restart, and one is then destroyed. Each of two holders that share a failure domain
needs three of the other four, and cannot count the other. Only two holders catch up, which is no majority. The rule is the one that keeps a domain's old disks
from outvoting a decision. `test_restart_of_four_of_five_nodes_keeps_runs_available` shows it on real nodes.

Call the holders A1 and A2, which share a domain, B, C and E. Snapshots of A1 and A2 are taken, and then:

1. All five lose power, and E never returns.
2. B and C lose power. A1, A2 and E acknowledge a cancel. E is destroyed, and the domain of A1 and A2 is restored from the snapshots.

The four that start have the same disks and start numbers in both. If they answered, the old disks of one domain would undo an acknowledged cancel in the second.

## The other forms have the same two histories

Each form has silent nodes S, and restarted nodes D of one domain, which together are a majority of a group. In the second history S and D acknowledge something while the others are briefly cut off, and D is restored to just before.

| Form | S | D | The group | What an answer would undo |
|---|---|---|---|---|
| Domains of 3, 2 and 1 | One silent node of the largest | The restarted node | 3 | A submission with the same request ID |
| Domains of 3, 1 and 1, all restarted | One small domain | Any other holder | 3 | The same |
| An import, 2 of 3 restarted | The third node | Either of the two | 3 | The data set's deletion |
| 15 nodes in 3 domains, all restarted | The 3 that stayed absent | Another domain's 5 | 15 | A submission with the same request ID |

These arguments assume that a domain's disks can be rolled back unnoticed. A counter outside the disk, such as a TPM's, would tell the histories apart, and nodes have none.
