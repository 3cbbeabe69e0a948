# An ensemble's file that lacks a member is labelled complete

**Found by** an independent test of the fix of promise-226, run by a model. It was never released.

**Symptom.** `fetch --ensemble --partial --step` of complete members with different `steps` had NaN for the shorter one, and `result_status = "complete"`.

**Cause.** The label came from the ensemble's state alone. **Fix.** A member without the step makes the result partial.

**Test.** `test_ensemble_without_a_members_step_is_partial` in `tests/runs/test_ensemble_axes.py`.
