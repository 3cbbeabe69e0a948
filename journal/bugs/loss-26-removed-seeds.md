# loss-26: `cluster up` recreates removed seeds

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** The five seeds of a local cluster were removed and their directories deleted. `cluster up` created them again, and they
founded a second cluster behind the same `client.toml`.

**Cause.** Their configurations named only each other, and members do not contact removed nodes.

**Fix.** A configuration that `cluster up` writes for an existing cluster also names up to five later nodes that have a data
directory. A founder [waits for all seeds](loss-18-second-founding.md), so the recreated nodes learn of their removal and exit.

**Rejected.** `cluster remove` cannot record the removal in `cluster.json`: any HTTP client can remove a node.

**Cost.** `cluster up` still starts removed nodes, which exit.

**Test.** `test_removed_and_deleted_seeds_found_no_second_cluster` in `tests/cluster/test_cluster_identity.py`.
