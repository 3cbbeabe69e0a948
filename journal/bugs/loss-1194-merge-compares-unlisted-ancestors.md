# A merge drops a continuation that 0.5.0 has completed

**Found by** an independent test of the fix of [wrong-1132](wrong-1132-merge-joins-a-new-chain.md), run by a model.

**Symptom.** The third run of a chain, which both clusters had received, kept 0 of 8 slices, with `has_other_job`.

**Cause.** That fix required equal lists of ancestors, and 0.5.0 stored none.

**Fix.** The lists are compared only if both jobs have one.

**Test.** `RunMergeTest.OtherPredecessorOrAncestorsMakeAnotherJob`.
