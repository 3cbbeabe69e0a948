# Concurrent removals of running nodes lost complete runs

**Found by** an independent test of removals, run by a model. It includes the remainder of [hang-38](hang-38-removal-during-an-outage.md).

**Symptom.** Six nodes were in the failure domains a, a, a, a, b and c. The three holders of a complete run were removed at once, each through another
node. The run failed with `record_lost` in 7 of 30 trials over HTTP, and in 1 of 12 after the fix of [loss-33](loss-33-removal-of-the-last-copy.md).

**Cause.** Nothing ordered the checks of different nodes, so each counted the other two holders as remaining.

**Fix.** The round between the check and the write now acquires a lease from its majority. It sends a `ModeExchange` without members, so no format changes.
A node grants one lease for 5 heartbeat intervals. A request with a later roster supersedes it, so sequential removals do not wait, and a
request that its first check refuses takes none. Drains and removals of dead nodes need none. 30 trials over HTTP and 12 with the command lost nothing.

**Rejected.** Forwarding all removals to one node: that node's own removal needs a second one, and the two can race. Renewing a lease on a
retry: the retries could prolong a split vote without end.

**Cost.** After a split vote, or a failure after the lease was granted, removals of running nodes get 503 for 5 intervals. That delayed two commands in
one of the 12 trials. No round is added.

**What remains,** by reasoning; none of it was reproduced. If the answering node is paused or cut off between its lease and its write, for longer than the lease,
its removal can take effect after a later one that counted on that node. A join or a voter's restart during the round also ends a lease, and a node of
an earlier version grants every request. Closing these needs consensus on the roster.

**Tests.** `RemovalTest.ConcurrentRemovalsOnDifferentNodesKeepACopyOfEachBlob` and `test_concurrent_removals_on_two_nodes_fail_no_active_run`.
