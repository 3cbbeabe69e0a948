# A drain's poll reads every record

**Open.** Found in [the trial with 100,000 stored runs](../100000-runs.md).

**Symptom.** A poll of `cluster drain` had no answer after 60 s.

**Cause.** The poll lists the runs with the draining node's references. Only a run's record says which nodes have its copies, so the list reads all records, 64 at a time.

**No fix was attempted.** The poll could read only the runs that the node pins or holds. That misses a run whose record still lists a copy that the node has lost, so it needs a proof that a removal then loses nothing.

The incremental `DepartureCheck` could answer alone, since it checks the references too. But that answer is the evidence on which an operator wipes the disk, and the listing is also what
shows that a majority has been asked for unpublished runs. Letting a poll join an earlier, unfinished check keeps that evidence, but `cluster drain` then has no count of remaining items for its
stall timeout, and its retries go to other nodes. Neither was built: there was no time for a trial with 100,000 runs, without which it cannot be trusted.

**Test.** None: it takes a cluster with that many runs.
