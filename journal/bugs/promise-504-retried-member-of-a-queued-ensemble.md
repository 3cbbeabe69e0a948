# The retry of a queued ensemble's member does not stand for it

**Found by** an independent test of the fix of promise-223, run by a model.

**Symptom.** After the predecessor was cancelled and retried, and a member's first run deleted, repeating the submission exited with 2.

**Cause.** Such a job cannot be built again, so the client compares it with its run by a digest, and looked up only the first run.

**Fix.** That lookup follows a deleted member's default retries, which may await the predecessor's default retries.

**Test.** `test_retry_represents_a_deleted_member_of_a_queued_ensemble` in `tests/runs/test_ended_runs.py`.
