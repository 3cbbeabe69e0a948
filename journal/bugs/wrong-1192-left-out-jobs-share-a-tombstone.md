# Two jobs that merges leave out share one tombstone

**Found by** an independent test of the fix of [wrong-1133](wrong-1133-merge-forgets-an-ancestor.md), run by a model.

**Symptom.** One's failure disproved the other's continuation.

**Cause.** The replacement ID depended only on the run's ID.

**Fix.** A complete job, or one whose replacement ID another has taken, gets an ID that also depends on its submission time. Its undeleted retries and its continuations of 0.5.0 still name the plain ID.

**Test.** `PredecessorLinksTest.TwoJobsThatAreLeftOutShareNoTombstone`.
