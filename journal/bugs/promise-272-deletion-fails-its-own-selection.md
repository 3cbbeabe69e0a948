# `delete --state` left the continuations that it had failed

**Found by** an independent test of the clients' fixes, run by a model. It was never released.

**Symptom.** For a running spin-up and 100 queued members, it exited with 2, and about 60 members remained.

**Cause.** Since loss-160's fix, a deletion needs the selected state, and the spin-up's deletion changed it.

**Fix.** A selected run that has since failed for its predecessor, without a slice, is deleted as `failed`. That also covers a predecessor that another client deletes, which an ordering of the selection would not.

**Test.** `test_deletion_by_state_includes_the_continuations_that_it_fails`.
