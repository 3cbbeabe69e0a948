# A merge joins a new chain with a continuation

**Found by** an independent test of the fix of [loss-1042](loss-1042-merge-drops-an-equal-job.md), run by a model. No release has it.

**Symptom.** One cluster had continued a run that then failed. The other had started a new chain from the same state, under the same request ID. The merge withdrew the new chain's bound.

**Cause.** That fix compared no predecessors, and gave the merged job the ancestors of both.

**Fix.** Jobs with different predecessors or unfinished ancestors differ, and no list is merged.

**Test.** `RunMergeTest.OtherPredecessorOrAncestorsMakeAnotherJob`.
