# One old disk undid a cancel, or admitted a second job

**Found** in the design of the creation quorum, and documented as two limits. An independent test, run by a model, showed both
on real nodes.

**Above 17 nodes,** a restarted node asked only its neighbours, and assumed that unsuspected members knew nothing more. It
counted as caught up although the only other node that knew a cancelled run had just died. It now asks every member, 34
at a time, if the cluster has fewer than 64 nodes or its groups have at most five members. Larger groups tolerate one old
disk without that catch-up. We did not try it for them, since a full restart would connect every pair of up to 1,024 nodes.

**During a creation,** a voter accepted, was rolled back, and caught up before a delayed request reached the third voter.
The proposer counted both votes. A catch-up now counts only nodes that know of the caller's start, and a proposer counts only
votes that know the same starts as it did. The third vote thus no longer counts with the lost one. Later versions of the
register had the same race, and use the same rule. Delaying the catch-up was rejected: a paused proposer outlasts any delay.

**Cost.** One call to every member after a restart in such clusters.

**Tests.** `RecordQuorumTest.RestartedNodeAsksMembersThatAreNotItsNeighbours` and `VoteThatARollbackUndidDecidesNoCreation`.
