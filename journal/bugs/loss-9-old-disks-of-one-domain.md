# Old disks confirmed each other

**Found by** an independent test with a history checker, run by a model.

**Symptom.** Three hosts ran two nodes each. A and B completed a run while C was down. B was restored from a snapshot, and
started with C while A was down. The run was unknown, and another job replaced it. Two old disks among five
single-node domains did the same.

**Cause.** The catch-up of a record, the creation quorum and the denial of a run allowed for one old disk.

**Fix.** The silent holders, together with one domain's holders that have not caught up, are never a majority.
`RecordSync` and `Quorum` both apply this. The answers of all holders still suffice, so a full restart needs no operator.

## Five single-node domains

The first analysis said that this form has no fix, since four restarted nodes cannot tell it from a restart of all five
with one of them dead. That holds only if the rollback leaves no trace on the other two. A snapshot of a stopped node
does leave one: the node starts again, and its peers see that start. Starts are now numbered, and a number that is not
above all earlier ones marks the disk as old. Such disks are discounted in addition to one domain. Answers carry a hash of
the known starts, so that no caller counts an answer before gossip has brought it the sender's evidence. The reported case passes.

The argument does hold for the rest. Take two histories:

1. C and D stop. Snapshots of B and E are taken. A, B and E decide something. B and E are restored, and A stops.
2. C and D stop. A, B and E lose power at the time of the snapshots.

B to E have the same disks in both, so they must behave alike. Waiting for A is safe in the first, and in the second lets one dead
machine block every run after a power cut. With 16 holders, two dead ones would. The operator's only remedy would be to remove
A, which loses the decision too. This is a trade-off, not the absence of a fix: waiting is safe. We kept the
availability, and list the limit in `run-record.md`.

The mark first ended at the node's next restart, and an independent test, run by a model, lost the run by restarting the restored
nodes once more. It now lasts until the node has caught up with all its records. A simulator seed then marked an intact disk: a rumor
had announced a start that a power cut undid. A node now sends no rumors until its start is fsynced.

**Cost.** After a restart of all nodes, 16 holders tolerate 2 dead ones in 3 domains and 4 in 4, instead of 7. With one holder per
domain nothing changes. With one of three domains down, a simultaneous restart of 2 of 9 or 3 of 16 nodes in another blocks everything.
For submissions that holds even if the domain was drained, since draining nodes still vote on creations, and may be the only ones
that remember one. Excluding them would have to be a change of the roster, which we did not attempt. While a holder is dead, another's restart can cause 503 until gossip has spread it.

**Tests.** `RecordQuorumTest.OldDisksOfOneDomain*`, `DisksThatLackAKnownStart*` and `RestartOfAllNodes*`;
`QuorumTest.SilentVotersAndTheRestartedOnesOfOneDomainAreNoMajority`. The simulator's seeds now roll back whole domains.

## From 64 nodes on

**Cause.** A restarted node asked only its neighbours, and counted every other live member as an answer. A domain's old disks
could then count as caught up without having asked any node that knew a new run, and deny it with another domain.

**Fix.** Only direct answers count, at every size. From 64 nodes on, a node sends one such query per tick, since a restart of all
nodes connects every pair.

**Cost.** After a restart of all 512 nodes, each catches up in about 2 minutes instead of a second, and opens four connections per second
meanwhile. It votes and serves during that time, under the rule for restarted holders.

**Tests.** `RecordQuorumTest.OldDisksOfOneDomainDoNotForgetARunInALargeCluster` and
`NodeAsksFourMembersPerSecondAfterARestartOfALargeCluster`.

## Regression: a rolling restart during an outage

**Found by** an independent test of operations, run by a model. With one of three domains of 66 nodes down, 21 nodes restarted
3 s apart. 17 of 20 submissions then got 503 until the domain returned.

**Cause.** The rate limit also applied to a single restart. Three catch-ups in one domain overlapped, which is hang-15, and
each later restart joined them.

**Fix.** Each new answer of a member that has caught up triggers the next query. The quorum is unchanged, and a restart of all
nodes keeps its limit. A node logs the end of its catch-up, and the runbook waits for that line, since `/v1/health` is ready earlier.

**Cost.** A restarted node connects to every member within seconds.

**Test.** `RecordQuorumTest.RollingRestartOfALargeClusterDuringAnOutageBlocksNoSubmission`. The test of the rate limit restarted
one node, and now restarts all, with the same bounds.

## Regression: a restart of all nodes with three absent ones

**Found by** the same test. 45 of 48 nodes in three domains restarted. When the domain of the other 3 later failed, every
submission got 503.

**Cause.** `NodeContext::is_caught_up` is one flag for all groups. The 3 absent nodes and 6 restarted ones of one domain are a
majority of some group, so no node catches up. Setting the flag anyway would let those 6 deny a run that this majority created.

**Fix.** A node that has not caught up applies the same condition to the groups of one run, when it first hears of its creation. If that holds, and no
answer has named the run, it votes as a node that has caught up, and its replica needs no catch-up. No quorum changes.

**Why that is safe.** The flag is this condition for all run IDs at once, and each creation is a separate Paxos instance. The answers contain a reliable member of
every majority that this node may have been in for that ID, and none has accepted a value. A complete catch-up would have done nothing for such a run either.
Denials, lists and the settlement of rosters still use the flag.

**Cost.** One more evaluation of a quorum per voter and submission, until the node has caught up.

**What remains,** under hang-15: IDs whose groups contain all 3 absent nodes. Those are 2 to 3% at 48 nodes, and all at 15. The 3 and one restarted
domain are a majority of such a group, which may have created the run before that domain was restored from snapshots. Nothing that the others
receive differs, so accepting the ID could replace an acknowledged run. 8fb0f03 accepted it, and had that loss.

**Tests.** `RecordQuorumTest.FullRestartWithThreeAbsentNodesToleratesADomainLoss` and `OldDisksForgetNoCreationAfterAFullRestartWithThreeAbsentNodes`.
`DISABLED_FullRestartWithThreeAbsentHoldersToleratesADomainLoss` shows the remainder.
