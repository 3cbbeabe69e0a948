# A rotation of the credentials cuts off the compute nodes

**Found by** an independent test of fleets, run by a model.

**Symptom.** From the second step of the documented rotation, the running compute nodes logged "certificate verify failed", and the runs stopped.

**Cause.** A daemon read its certificates, key and token only at its start, and the procedure restarts only the storage nodes.

**Fix.** A compute node reads the three files every two heartbeat intervals, on a thread of its own. After a change, it replaces the credentials of its links and of its API.
Unusable files change nothing. A reused gang worker reads them again at each start of a member.

**Rejected.** Reloading after a failed handshake: the node would accept the old certificate and token for ever. Restarting the node: the whole fleet would lose its unsplit solves three times.

**Cost.** Three small reads per two intervals. A gang with members from before the first step and after the second repeats its part.

**Test.** `test_compute_node_follows_a_rotation_of_credentials`.
