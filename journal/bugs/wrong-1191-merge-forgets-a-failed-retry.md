# A merge that leaves out a failed retry certifies its source again

**Found by** an independent test of the fix of [wrong-1133](wrong-1133-merge-forgets-an-ancestor.md), run by a model.

**Symptom.** The restored cluster had given a disproving retry's request ID another job. After the merge, the retry's source and its continuation verified.

**Cause.** A retry that was left out left nothing.

**Open,** as a form of [wrong-1133](wrong-1133-merge-forgets-an-ancestor.md). A tombstone under a new ID fixed this case, and was undone with the other attempts.
