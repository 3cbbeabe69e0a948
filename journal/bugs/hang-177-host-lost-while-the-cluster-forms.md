# A host that dies while the cluster forms blocks every submission

**Found by** an independent test of the clients and batch scripts, run by a model.

**Symptom.** The second host joined and died before the others had joined. With 7 of 8 nodes alive, every submission got 503, and
`night.sbatch` retried without output until its time limit.

**Cause.** A creation needs a majority of every roster since the settled one. That roster had two nodes, so no later one could settle.

**Fix.** Before its first submission, `night.sbatch` waits until the cluster can call a run unknown, which takes the quorum of a creation. While it
cannot, the script removes the dead nodes, which have no data yet. It no longer waits 60 s for a host that has joined and died. Every command
prints the cause after 10 s of retries, and that message names the `cluster remove` to run.

**Remains.** A cluster that is set up by hand still needs the node's restart or that command.

**Rejected.**

- Letting the first node decide alone for a group of two. Lists and removals would then need that node, so its own loss could not be repaired.
- A removal by the nodes themselves, which would permanently retire a host that is only rebooting.

- Letting the first node settle a new roster alone, only while the cluster has no record. If it is cut off instead, the second node cannot tell whether it has grown a cluster with runs. Replacing its disk, or removing it, through the second node
  would then give two clusters with one ID, which could decide one request ID differently.

No rule serves the loss of either node. With the roster {A, B}, "B is dead, and C and D join through A" gives A the same events as a partition in which E and F also join through B.
If both sides could settle, both would create runs. One of the two losses therefore needs an operator, and today's rule keeps that to one safe command in both cases.

A first roster that `cluster create` declares would end the rest. It needs a stored field, and voters whose disk IDs are not known yet.

**Cost.** The script starts the runs 1 s later.

**Test.** `tests/packaging/test_slurm_formation.py`, and `test_client_prints_why_it_retries` in `tests/api/test_request_limits.py`.
