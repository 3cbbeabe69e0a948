# promise-790: a stale claim declines a feasible deadline

**Found by** an independent review of the fix of [promise-101](promise-101-accepted-deadlines-are-missed.md), run by a model.

**Symptom.** Within 2 s after an `update` had removed a run's deadline, another node declined a deadline because of that run. A repeated submission with an earlier deadline had the same effect.

**Cause.** A claim kept its precedence unless its run had ended or was held.

**Fix.** A claim names the control version that its request will decide, which is 0 for a submission. Once the run has that version, its own precedence counts.

**Tests.** `test_claim_that_an_update_has_replaced_declines_no_deadline` and `test_claim_of_a_repeated_submission_declines_no_deadline`.
