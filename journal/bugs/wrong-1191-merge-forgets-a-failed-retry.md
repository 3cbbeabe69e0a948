# A merge that leaves out a failed retry certifies its source again

**Found by** an independent test of the fix of [wrong-1133](wrong-1133-merge-forgets-an-ancestor.md), run by a model.

**Symptom.** The restored cluster had given a disproving retry's request ID another job. After the merge, the retry's source and its continuation verified.

**Cause.** A retry that was left out left nothing.

**Fix.** It gets a tombstone under a new ID, with its source and its failure's code.

**Test.** `PredecessorLinksTest.RetryThatIsLeftOutKeepsItsDisproof`.
