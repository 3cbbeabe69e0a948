# The repair metrics omit a copy that a full node lacks

**Found by** an independent test of recorded histories, run by a model.

**Symptom.** One of three live nodes was full. Every part had two of its three copies, and all degraded metrics were 0.

**Cause.** The status counted only the copies that the repair could place at that time.

**Fix.** `has_all_copies` compares a part's nodes and failure domains with those of all live, active nodes.

**Test.** `test_copy_that_a_full_node_lacks_is_degraded`.
