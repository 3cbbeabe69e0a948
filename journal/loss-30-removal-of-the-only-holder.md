# The removal of a record's only holder lost complete runs

**Found by** an independent test of the fix of [hang-39](hang-39-removal-of-most-running-nodes.md), run by a model.

**Symptom.** Three healthy nodes were in the failure domains a, a and b. After the removal of b, `cluster remove` of an undrained node of a exited with 0, and
6 of 8 complete runs failed with `record_lost`. 8fb0f03 did the same. The new error of hang-39 even advised that command.

**Cause.** With one domain left, a record gets no new holder, so it had only one. A removal retires the node's disk at once.

**Fix.** `cluster remove` lists the runs, and refuses a running node that is the only holder of one. A test of that fix lost 3 of 8 runs while another node was down, since a failed list skipped the check. With one domain, it now refuses.
The error of hang-39 advises a second domain.

**Cost.** One listing of all runs per attempt to remove a running node.

**What remains.** The check is the client's, so a removal over HTTP lacks it, and a stopped node counts as lost. Keeping two holders in a single
domain would remove the cause, but changes the records' quorums, and was not attempted.

**Tests.** `tests/test_removal_sequences.py`, and the expected failure `test_removal_of_the_only_record_holder_by_http_loses_no_run`.
