# A bare majority neither creates nor denies a run

**Found by** an independent test with a history checker, run by a model.

**Symptom.** With 3 of 7 or 4 of 9 nodes down, every submission gets 503, while stored runs and `list` answer. With 1 of 3 or 2 of 5
down, submissions succeed, but an unknown run ID gets 503 instead of 404. Both end when a node returns or the absent ones are removed.

**Cause.** `Quorum::covers_all_groups` requires two answering voters in every majority, except for a creation in a group of up to five.

**Open.** No fix was attempted, for this reason. Two bare majorities of an odd group can share a single voter. If its disk was
rolled back, the second majority knows nothing of what the first decided. The voter's catch-up does not exclude that: it can
end while the requests to the other voters are in transit, and the proposer still has the forgotten vote. The hash of the known
starts rejects such a vote only if another voter has learned of the restart. A 404 could then deny an acknowledged run, and a submission
could give its request ID to another job. A 503 loses nothing.

Groups of three and five rely on the catch-up for creations, since they would otherwise tolerate no loss, or one. Doing so in larger
groups is possible, but weakens them, and `list` would need more answers, since it relies on the extra vote (`has_spare_vote`).

**Tests.** `tests/known_issues/test_creation_quorum.py`.
