# A drain's poll reads every record

**Open.** Found in [the trial with 100,000 stored runs](../100000-runs.md).

**Symptom.** A poll of `cluster drain` had no answer after 60 s.

**Cause.** The poll lists the runs with the draining node's references. Only a run's record says which nodes have its copies, so the list reads all records, 64 at a time.

**No fix was attempted.** The poll could read only the runs that the node pins or holds. That misses a run whose record still lists a copy that the node has lost, so it needs a proof that a removal then loses nothing.

**Test.** None: it takes a cluster with that many runs.
