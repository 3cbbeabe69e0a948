# A drained compute node returns as active, and one reports an empty queue

**Found by** an independent test of fleets, run by a model.

**Symptom.** Nodes that were drained or removed during a partition of over 60 intervals were active afterwards. `GET /v1/cluster` of a compute node counted no queued run.

**Cause.** The mode was forgotten with the node's entry. A compute node's catalog has only the started runs.

**Fix.** A node keeps the changed modes of up to 4,096 forgotten processes by disk ID, and applies them when such a process returns. A compute node takes the three counts from a storage node,
and omits them if none answers within 1 s.

**Rejected.** Passing on the whole request: a cut-off node's own view of the members is what an operator needs then.

**Limit.** The modes are kept in memory, so a restart of all other nodes during the partition loses them.

**Tests.** `MembershipTest.ForgottenComputeNodeReturnsWithTheModeThatItHasMissed` and `test_compute_node_counts_the_queued_runs`.
