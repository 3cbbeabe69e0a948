# `model attach` needs a state that only the attached model can recompute

**Found by** an independent test of recovery and upgrades, run by a model.

**Symptom.** A run of 0.4.0 had lost both copies of its last saved slice's start state. `model attach` failed with the advice to run `model attach`, and the run stayed stalled.

**Cause.** The check of the model solves the last saved slice.

**Attempt.** The check solved the last slice whose start state a live node had. That resumed the run, but also accepted a model that differs only in later steps
([wrong-1130](wrong-1130-attach-accepts-another-model.md)), so it was undone.

**Still open.** A sound check must regenerate the lost state with the candidate model. In an iterating run, that is a replay of the iteration, which nodes do only with a model that the record already has.
A replay with a model that is not yet attached was not built.

**Test.** `test_model_is_attached_although_the_last_start_state_is_lost`, which is expected to fail.
