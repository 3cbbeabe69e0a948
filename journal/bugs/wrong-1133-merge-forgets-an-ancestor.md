# A merge certifies a disproved continuation again

**Found by** an independent test of merges, run by a model.

**Symptom.** A continuation's predecessor had failed with `nondeterministic_model`. The restored cluster had given that request ID another job. After the merge, the continuation verified with a bound of 0.

**Cause.** The merge replaced `predecessor_run_id`, but `unfinished_ancestors` kept the ID, which now meant the other job. The failure was left out with its run.

**Fix.** Those IDs are replaced too. An incomplete ancestor that is left out gets a tombstone under the new ID, with the code of any disproof, as if it had been deleted.
A later merge that keeps it restores the ID.

**Cost.** The report counts that tombstone among the deleted runs.

**Tests.** `PredecessorLinksTest`.
