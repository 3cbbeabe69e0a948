# A drain left inputs in one failure domain

**Found by** an independent test of drains and removals, run by a model.

**Symptom.** Six nodes were in the failure domains a, a, b, b, c and c, and c had no space for an input of 16 MB. The drains of both nodes of b
reported "safe to stop". After their removal and the replacement of a's disks, 3 of 3 inputs were lost.

**Cause.** `InputReplicator::can_release_input` counted holders, not failure domains.

**Fix.** A live draining holder stays until the other live holders with the input are in two domains, or one is in its own. Its replacement
joins first, if the responsive holders remain a majority. The second drain of that case now fails, its message states the rule, and no input is lost.

**Rejected,** without a trial. An obstacle for any run with `degraded_input_count > 0`: that count includes lost inputs, and it would block the drain of the full nodes too.

**Cost.** Such a drain waits for disk space on a holder of another domain, or for a new holder with space. A spare node does not replace a full holder
for this purpose. Holders leave one at a time, so the drains of the record's other live holders can wait too. The record can have an additional holder meanwhile.

**What remains.** A draining holder that counts as dead is replaced as before, so its drain can end with the input in one domain. So can, by the code,
the drain of a node that has a copy but is no holder. `degraded_input_count` shows both.

**Tests.** `NearlyFullDomainTest`, and `test_drain_of_stopped_node_keeps_inputs_in_two_failure_domains` as an expected failure.

A test of the fix, run by a model, confirmed its cost on real nodes: a drain stalled although a spare node had space, and blocked another drain. Adding a node ended that.

**After 906f353.** These fixes were replaced, and what remained was closed: see [removal-fence](../removal-fence.md).
