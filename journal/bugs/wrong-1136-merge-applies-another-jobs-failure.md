# After a merge, the failure of an unrelated job disproves a continuation

**Found by** an independent test of merges, run by a model.

**Symptom.** The restored cluster had given the request ID of a continuation's predecessor another job, which failed with `nondeterministic_model`. After the merge, the continuation had no bound.

**Open.** The cause and the failed attempts are those of [wrong-1133](wrong-1133-merge-forgets-an-ancestor.md): the ancestor's ID came to mean the other job.

**Test.** `PredecessorLinksTest.DISABLED_FailureOfAnotherJobWithTheAncestorsIdDoesNotApply`.
