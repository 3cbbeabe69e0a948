# promise-23: `cluster down` stops nothing after a rename

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** After `mv cluster renamed`, the command succeeded with "stopped 0 nodes".

**Cause.** It recognized a node's process by the configuration path in its arguments.

**Fix.** It also accepts a process whose standard error is the node's log. That link in `/proc` follows a rename.

**Cost.** None. A move to another file system is a copy, and is not followed.

**Test.** `test_down_stops_the_nodes_of_a_renamed_directory` in `tests/cluster/test_cluster_identity.py`.
