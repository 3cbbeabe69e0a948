# promise-37: `verify --partial` failed for a queued run

**Found by** a review of the code, run by a model.

**Symptom.** The command reported "create of model slab returned status=1" for a plug-in that requires `initial_state` after step 0.

**Cause.** It created the model from the provisional job, which has no such input.

**Fix.** A queued run has no slices, so the command creates no model. This has no cost.

**Test.** `test_queued_run_is_verified_without_its_initial_state`.
