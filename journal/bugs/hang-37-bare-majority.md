# A bare majority neither creates nor denies a run

**Found by** an independent test with a history checker, run by a model.

**Symptom.** With 3 of 7 or 4 of 9 nodes down, every submission gets 503, while stored runs and `list` answer. With 1 of 3 or 2 of 5
down, submissions succeed, but an unknown run ID gets 503 instead of 404. Both end when a node returns or the absent ones are removed.

**Cause.** `Quorum::covers_all_groups` requires two answering voters in every majority, except for a creation in a group of up to five.

## Fixed: an unknown ID with one of three nodes down

Two nodes of a settled group of three now deny a run if both have caught up, once the third has failed to answer.

**Why that is safe.** An acknowledged run was stored by the holder that confirmed it, and then by a second one. At least one of the two answers. If it has not restarted since, it knows the run. Otherwise it has
caught up, which in a group of three takes direct answers of both others after its restart. The other of the two had the run by then, unless a second failure domain was rolled back, so the catch-up has waited for its summary.
The same two nodes could already create a run with that ID.

**Cost.** None. **Test.** `RecordQuorumTest.TwoOfThreeNodesDenyAnUnknownRunUnlessOneHasRestarted`.

## Open: five or more nodes

No fix was attempted, for this reason. Two bare majorities of an odd group can share a single voter. If its disk was
rolled back, the second majority knows nothing of what the first decided. The voter's catch-up does not exclude that: it can
end while the requests to the other voters are in transit, and the proposer still has the forgotten vote. The hash of the known
starts rejects such a vote only if another voter has learned of the restart. A 404 could then deny an acknowledged run, and a submission
could give its request ID to another job. A 503 loses nothing.

For five nodes, take these histories. In both, Q restarts and catches up from A, B and S, while R is silent; then S falls silent too, and A, B and Q are asked for an ID.

1. Nobody has submitted that ID.
2. R has decided its creation with Q and S. Q stores the decision and answers, and its disk is then rolled back to before its vote. S receives R's messages only after it has answered Q.
   R acknowledges the run with the answers of Q and S.

A, B and Q receive the same messages in both. Seven or nine nodes have the same two histories, with more nodes like A and S. The argument does not cover voters that have never restarted, for which
a rule would be safe. It was not built: it would stop working at each cluster's first upgrade.

Groups of three and five rely on the catch-up for creations, since they would otherwise tolerate no loss, or one. Doing so in larger
groups is possible, but weakens them, and `list` would need more answers, since it relies on the extra vote (`has_spare_vote`).

**Tests.** `tests/known_issues/test_creation_quorum.py`.
