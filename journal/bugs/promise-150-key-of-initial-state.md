# A key that only the initial state reads prevents a continuation

**Found by** an independent test of numerics, run by a model.

**Symptom.** The continuation, or a perturbation, was refused with "unknown key" for a key that the model reads only without the input `initial_state`.

**Cause.** Inherited keys were optional only if another key had changed.

**Fix.** All inherited keys and inputs are optional, as are those of a perturbed job, whose unperturbed form has been validated. An unread key still gives a warning.

**Test.** `tests/runs/test_queued_defaults.py`.

## A replaced registered model

Without `allow_job_code`, a restart file or `new_chain` of an earlier run was refused as uploaded code once the operator had replaced the model, because only a predecessor restored `is_registered`.
The client now names that run in `model_bundle.run_id`. A node that would refuse the job reads the run, and takes its bundle if that is registered and has the job's digest.
This permits nothing that a continuation does not. Remembering every digest that a node has registered would have kept a withdrawn model usable forever.

**Test.** `test_restart_file_and_new_chain_keep_a_replaced_registered_model`.
