# A key that only the initial state reads prevents a continuation

**Found by** an independent test of numerics, run by a model.

**Symptom.** The continuation, or a perturbation, was refused with "unknown key" for a key that the model reads only without the input `initial_state`.

**Cause.** Inherited keys were optional only if another key had changed.

**Fix.** All inherited keys and inputs are optional, as are those of a perturbed job, whose unperturbed form has been validated. An unread key still gives a warning.

**Test.** `tests/runs/test_queued_defaults.py`.
