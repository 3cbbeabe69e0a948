# A merge certifies a disproved continuation again

**Found by** an independent test of merges, run by a model.

**Symptom.** A continuation's predecessor had failed with `nondeterministic_model`. The restored cluster had given that request ID another job. After the merge, the continuation verified with a bound of 0.

**Cause.** The merge replaced `predecessor_run_id`, but `unfinished_ancestors` kept the ID, which now meant the other job. The failure was left out with its run.

**Open: built twice and undone.** cd55190f replaced those IDs too, and gave an ancestor that is left out a tombstone with the code of its disproof. That fixed this case, and lost the disproofs of deleted retries (wrong-1190, wrong-1192).
61e86c28 relinked those as well. A differential test of 408 runs then showed that 10 lost a disproof which the code before both commits keeps, in merges of one job without any `has_other_job` (wrong-1230, wrong-1231, wrong-1234, wrong-1235, wrong-1237, loss-1236).

With both undone, the same test found no lost disproof that the earlier code keeps, in 186 runs. It shows that this code can also lose the failure of a deleted retry that both clusters had submitted.

A disproof is found through four kinds of link: ancestors, retry sources, the sources in tombstones, and default request IDs. Each attempt renamed only some of them, and not reversibly.
A fix needs one function that renames all four, or links that store their target's submission time, which is a new format.

**Test.** `PredecessorLinksTest.DISABLED_AncestorThatIsLeftOutKeepsItsDisproof`.
