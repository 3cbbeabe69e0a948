# `wait --ensemble` failed for a complete ensemble

**Found by** an independent test of the clients, run by a model.

**Symptom.** A member needed two retries, and the first was deleted. `wait` exited with 1 for the original run.

**Cause.** The selector omitted only the direct source of a listed retry, whereas the cluster takes the highest `retry_count` for a member's run.

**Fix.** The selector does so too.

**Test.** `test_wait_succeeds_after_the_deletion_of_a_first_retry`.
