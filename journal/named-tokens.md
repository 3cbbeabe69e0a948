# Where are named tokens stored, and when is a revocation final?

**Problem.** One token granted everything, and `owner` was whatever the client wrote (security-4). Since jobs carry code, a team needs
tokens that an operator can take back. The hard part is the revocation: a node that was paused, cut off or restored from a backup must not
accept the token again.

| Option | Why not |
|---|---|
| A file of tokens on each node, reloaded on change | The operator must reach every host, up to 1,000 of which come and go. |
| Signed tokens with an expiry | Needs no storage, but cannot be revoked, and every node would hold the signing key. |
| A gossiped table in which a revocation wins a merge | Converges, but a restarted or partitioned node serves from its old table until it hears otherwise. Adding a majority read repeats the work of the run record: roster changes, old disks, drains and `cluster recover`. |
| **A record per token** | Chosen. |

None of the first three was built.

A token is the record of a data set without content. That took five lines in the protocol, and the simulator's checks of records cover it. A tombstone
is final and IDs are never reused, so a revocation is a deletion. The token's text contains the record's ID, so a check is one read.

**The lease.** A read for every request would double the cost of `status`. A node therefore trusts a read for 3 s from its *start*, and renews
it in the background after 1 s. The revoking node waits 3.15 s before it answers. Counting from the read's end would have been wrong: an answer
that was delayed across the revocation would start a new lease. `AuthenticatorTest.DelayedAnswerDoesNotUndoARevocation` has that order.

**Costs.** A named token gets 503 while its record has no majority, even for a run whose record has one. The cluster's token is the way in then. A client
without a token can make a node read unknown IDs, so at most 32 such reads are pending, and tokens that the node has seen are exempt.
On 4 local nodes of a busy host, 1,000 `status` requests had a median of 0.5 ms with a named token and 0.5 to 0.6 ms with the cluster's. A revocation took 3.17 s.

**Authorization** is a field of each route, whose default is `kOperator`. The router reads the owner of the run or data set in the path before the endpoint
runs. That is free of races, because an owner never changes. A data set's name can pass to another owner, so the router replaces it by the ID that it has checked.
One test calls every operation of `openapi.yaml` with four tokens, and compares the answers with its `x-access`.

A client always sends an `owner`, by default the user's name, so a node cannot tell a default from a wrong claim. It replaces the value instead of refusing it.
