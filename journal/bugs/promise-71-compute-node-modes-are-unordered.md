# A delayed drain of a compute node undoes a later resume

**Found by** a simulator seed, and then scripted.

**Symptom.** A node that had missed a resume executed an earlier drain with the same expected version, and the drain won the merge.

**Cause.** A compute node's mode spread by gossip alone, so nothing ordered two changes.

**Fix.** Its drains and resumes take the two rounds of a storage node's, among the storage nodes. Its removal first reads a majority.

**Cost.** These commands need a majority of the storage nodes. A compute node that leaves at a signal or an idle timeout needs none.

**Test.** `ComputeNodeModeTest.DelayedDrainDoesNotUndoALaterResume`.
