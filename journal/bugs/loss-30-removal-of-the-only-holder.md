# The removal of a record's only holder lost complete runs

**Found by** an independent test of the fix of [hang-39](hang-39-removal-of-most-running-nodes.md), run by a model.

**Symptom.** Three healthy nodes were in the failure domains a, a and b. After the removal of b, `cluster remove` of an undrained node of a exited with 0, and
6 of 8 complete runs failed with `record_lost`. 8fb0f03 did the same. The new error of hang-39 even advised that command.

**Cause.** With one domain left, a record gets no new holder, so it had only one. A removal retires the node's disk at once.

**Fix.** `cluster remove` lists the runs, and refuses a running node that is the only holder of one. A test of that fix lost 3 of 8 runs while another node was down, since a failed list skipped the check. With one domain, it now refuses.
The error of hang-39 advises a second domain.

**Second fix.** That check was the client's, so a removal over HTTP lacked it. `check_removal` now runs on the answering node, between the read and the write
of the modes, and the client's copy is deleted. It reads the catalog, and so needs no list and no quorum of its own. The node first merges the catalog of each
live leaving node, since its own may lack a run. If that gets no answer within one heartbeat interval, it uses its own.

**Third fix.** The refusal was a final 409 even while a repair was about to add a holder, so the command exited with 2. It is now 503 if a holder drains, or
if an active member is in a failure domain without a holder.

**Cost.** One catalog query for each live leaving node, and one pass over the catalog.

**What remains.** `cluster remove` declares a stopped node lost, and loses the runs that only it holds. Nothing distinguishes it from a destroyed one,
whose removal must succeed, with the documented command, to end an outage. Keeping two holders in a single
domain would remove the cause, but changes the records' quorums, and was not attempted.

**Tests.** `tests/cluster/test_removal_sequences.py`, `RemovalTest`, and the expected failure `test_removal_of_the_stopped_only_record_holder_loses_no_run`.
`test_single_domain_removes_no_running_node_without_a_list` now expects exit code 2 instead of 3: the refusal no longer depends on a list.

**After 906f353.** These fixes were replaced, and what remained was closed: see [removal-fence](../removal-fence.md).
