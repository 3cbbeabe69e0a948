# A bare majority neither creates nor denies a run

**Found by** an independent test with a history checker, run by a model.

**Symptom.** With 3 of 7 or 4 of 9 nodes down, every submission gets 503, while stored runs and `list` answer. With 1 of 3 or 2 of 5
down, submissions succeed, but an unknown run ID gets 503 instead of 404. Both end when a node returns or the absent ones are removed.

**Cause.** `Quorum::covers_all_groups` requires two answering voters in every majority, except for a creation in a group of up to five.

**Open.** Two bare majorities of an odd group can share a single voter. If its disk was
rolled back, the second majority knows nothing of what the first decided. The voter's catch-up does not exclude that: it can
end while the requests to the other voters are in transit, and the proposer still has the forgotten vote. The hash of the known
starts rejects such a vote only if another voter has learned of the restart. A 404 could then deny an acknowledged run, and a submission
could give its request ID to another job. A 503 loses nothing.

For five nodes, take these histories. In both, Q restarts and catches up from A, B and S, while R is silent; then S falls silent too, and A, B and Q are asked for an ID.

1. Nobody has submitted that ID.
2. R has decided its creation with Q and S. Q stores the decision and answers, and its disk is then rolled back to before its vote. S receives R's messages only after it has answered Q.
   R acknowledges the run with the answers of Q and S.

A, B and Q receive the same messages in both. Seven or nine nodes have the same two histories, with more nodes like A and S. The argument covers neither voters that have never restarted nor a group of three.

**Built and withdrawn.** 8a1333c5 let two caught-up nodes of a settled group of three deny a run, since a catch-up there has heard both other voters. It passed its test and the simulator.
It was withdrawn because it takes fewer answers than before, and a 503 loses nothing.

Groups of three and five rely on the catch-up for creations, since they would otherwise tolerate no loss, or one. Doing so in larger
groups is possible, but weakens them, and `list` would need more answers, since it relies on the extra vote (`has_spare_vote`).

**Tests.** `tests/known_issues/test_creation_quorum.py`.
