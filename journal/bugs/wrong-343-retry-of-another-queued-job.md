# After a merge, `retry` returns another job's retry

**Found by** an independent test of recovery and merges, run by a model.

**Symptom.** The `retry` of a cancelled continuation of 160 steps returned the retry of the job of 80 steps that the merge had left out.

**Cause.** A retry names its source by ID and hash, and a job that never started has no hash.

**Fix.** `check_retry_links` compares the source that the retry's own cluster had with the kept one. It gives a broken link an ID that no run has, as for a continuation, and limits the
import to the slices that the retry has. A later merge that keeps the true source restores the link.

**Cost.** The default request ID of the kept job's retry stays taken, so that retry needs `--request-id`.

**Tests.** `RecoveryPlanTest.MergeJoinsNoRetryOrMemberToAnotherJob`, `test_retry_of_a_queued_continuation_has_its_job`.
