# Concurrent removals of running nodes lost complete runs

**Found by** an independent test of removals, run by a model. It includes the remainder of [hang-38](hang-38-removal-during-an-outage.md).

**Symptom.** Six nodes were in the failure domains a, a, a, a, b and c. The three holders of a complete run were removed at once, each through another
node. The run failed with `record_lost` in 7 of 30 trials over HTTP, and in 1 of 12 after the fix of [loss-33](loss-33-removal-of-the-last-copy.md).

**Cause.** Nothing ordered the checks of different nodes, so each counted the other two holders as remaining.

**Fix.** The round between the check and the write now acquires a lease from its majority. It sends a `ModeExchange` without members, with two optional fields.
A node grants one lease for 5 heartbeat intervals. A request with a later roster supersedes it, so sequential removals do not wait, and a
request that its first check refuses takes none. Drains and removals of dead nodes need none. 30 trials over HTTP and 12 with the command lost nothing.

**Rejected.** Forwarding all removals to one node: that node's own removal needs a second one, and the two can race. Renewing a lease on a
retry: the retries could prolong a split vote without end.

**A regression.** A test of the fix, run by a model, paused one voter. The leases then expired at different times, and each failed retry of one command took the
expired ones again, so it never succeeded. A failed round now releases its leases.

**Cost.** After a lost release, or a failure after the lease was granted, removals of running nodes get 503 for 5 intervals.

**What remains.** If the answering node is paused or cut off between its lease and its write, for longer than the lease, its removal can take effect after a later
one that counted on that node. The same test lost 21 of 79 runs that way. By the code, a join or a voter's restart during the round also ends a lease.
Closing these needs consensus on the roster.

**Tests.** `RemovalTest.ConcurrentRemovalsOnDifferentNodesKeepACopyOfEachBlob`, `RemovalTest.RetriesOfOneRemovalDoNotExcludeEachOther`,
`test_concurrent_removals_on_two_nodes_fail_no_active_run`, and the expected failure in `tests/known_issues/test_delayed_removal.py`.

**After 906f353.** These fixes were replaced, and what remained was closed: see [removal-fence](../removal-fence.md).
