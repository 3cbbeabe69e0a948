# Two jobs that merges leave out share one tombstone

**Found by** an independent test of the fix of [wrong-1133](wrong-1133-merge-forgets-an-ancestor.md), run by a model.

**Symptom.** One's failure disproved the other's continuation.

**Cause.** The replacement ID depended only on the run's ID.

**Outcome.** The attempts at [wrong-1133](wrong-1133-merge-forgets-an-ancestor.md) are undone, so a merge adds no such tombstone. The form with two clusters is one of wrong-1136.
