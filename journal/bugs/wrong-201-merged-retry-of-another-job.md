# After a merge, `retry` returned another job's retry

**Found by** an independent test of histories, run by a model.

**Symptom.** A restored cluster and its original had given one request ID to different jobs. After the merge, `retry RUN` returned the complete retry of the other job, and a continuation started from it, at a bound of 0.

**Cause.** An earlier retry was recognized by its source's ID alone, although it stores the source's definition hash.

**Fix.** `is_retry_of` compares both, for the run itself and along a continuation's predecessors. The refusal asks for a new request ID.

**Limits.** A source that is deleted, or that never started, has no hash to compare. By reading, an ensemble still counts such a retry as its member.

**Cost.** One more read for a repeated `retry`.

**Test.** `test_retry_after_a_merge_has_the_job_of_its_source`.
