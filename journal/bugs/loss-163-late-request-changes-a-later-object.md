# A paused node's late request deletes a later data set, or cancels later retries

**Found by** independent tests of compute nodes and of the queue, run by models.

**Symptom.** One successful `DELETE /v1/data-sets/NAME` through a compute node also deleted the next import of that name. An `Ensemble.cancel()` that had returned cancelled the retries that were made afterwards.

**Cause.** Clients and compute nodes repeat a request on another node, and the first copy resolved its name when the paused node resumed.

**Fix.** What a request changes is fixed before it can be repeated:

| Operation | A late copy has no effect because |
|---|---|
| Delete, fill or complete a data set | The API replaces the name by the ID for every role, and no longer only for analysts. |
| Open a data set, issue a token | The tombstone has its `import_id` ([security-160](security-160-late-issue-revives-a-revoked-token.md)). |
| Cancel an ensemble | It carries `run_ids`. |
| Cancel, delete or update an unknown run; retry an active one | The clients and the compute node read the run first, and send nothing that would be refused now. |
| Update, hold, release; change a mode | It carries a version, as before. |
| Submit, retry, attach a model, revoke a token | The ID is final, as before. |

**Rejected.** An expiry time in proxied requests needs clocks that agree.

**Cost.** One more quorum read for an operator's change of a data set, for a retry, and for a change of a run through a compute node. If another import has opened the data set between the
two copies of an Open request, the late one can still leave an empty data set after the deletion, which expires in 7 days.

**Test.** `tests/cluster/test_repeated_changes.py`.

## Clients that name no IDs

A plain HTTP client that timed out on a paused node and repeated `DELETE /v1/data-sets/NAME` elsewhere still lost the next data set of that name. The same held for a token's name.

**Fix.** A node checks that the client still waits, after it has resolved a name and before it sends the change. The kernel receives the end of the stream while the process is paused.
If the client waits, it has made no later request, so the name still means what it meant. An Open request also carries the generation that its lookup has found, and never creates a later one.

**Cost.** A client that shuts down its output after its request gets 503 if the node has not begun the change within 100 ms.

**Limit.** A node cannot tell a late request from a new one if the network delivers it but not the close. The two have equal bytes, so only the IDs of docs/http-api.md help then.

**Tests.** `test_paused_node_drops_the_changes_of_a_client_that_has_failed_over`, `DataSetTest.LateOpeningCreatesNothingAfterAnotherImportAndTheDeletion`.
