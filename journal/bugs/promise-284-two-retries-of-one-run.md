# `wait --ensemble` failed after two retries of one run

**Found by** an independent test of promise-222's fix, run by a model.

**Symptom.** A member's first retry was cancelled, and the original was retried again under another request ID. `wait` exited with 1 for the complete ensemble.

**Cause.** Of equal `retry_count` values, the cluster takes the later submission, and the selector kept both.

**Fix.** The selector keeps one run per member, by the cluster's order.

**Test.** `test_wait_succeeds_after_two_retries_of_one_run`.
