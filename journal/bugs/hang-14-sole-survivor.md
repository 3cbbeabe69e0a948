# hang-14: the last node never joins after a restart

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** Two of three machines were lost. After a restart the third answered only 503, also to `cluster remove`.

**Cause.** A restarted node served nothing until it had merged a peer's tables, and only the first seed could start alone.

**Fix.** A member that has found no peer 6 s after its restart serves the roster and mode changes. Once all others are
removed, it is ready alone. From then on it keeps a `.members` file, as the first seed does, so that an old copy of its disk
waits for nodes that joined later.

**Rejected.** "Ready with a roster of one" also holds for a founder's earliest disk.

**Cost.** `cluster status` can show the stored roster of a node that has not rejoined. A sole survivor's start takes 3.5 s.

**Tests.** The three tests of survivors in `tests/cluster/test_node_modes.py`.
