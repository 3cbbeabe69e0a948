# One host of another cluster stops the failover

**Found by** an independent test of the clients, run by a model.

**Symptom.** A reused host gave exit code 2 for a share of the commands. With dropped packets, a command exited after 35 s.

**Cause.** A wrong certificate and a 401 were final, and a connection timeout counted as an accepted connection.

**Fix.** Both clients try the other nodes, and report the refusal if none of them answers. A connection timeout counts as no connection.

**Cost.** A wrong token is sent to up to 8 nodes.

**Test.** `tests/cli/test_batches_and_selectors.py`.
