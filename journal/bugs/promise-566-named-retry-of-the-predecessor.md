# A queued ensemble cannot be repeated after a named retry of its predecessor

**Found by** an independent test of the fix of promise-504, run by a model.

**Symptom.** As in promise-504, if the predecessor's retry had `--request-id`.

**Cause.** The client derived that retry's ID from the default request ID.

**Fix.** It also follows `retried_run_id` from the run that the member's retry awaits.

**Test.** `test_retry_represents_a_deleted_member_of_a_queued_ensemble` in `tests/runs/test_ended_runs.py`.
