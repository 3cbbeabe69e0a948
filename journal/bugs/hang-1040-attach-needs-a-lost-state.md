# `model attach` needs a state that only the attached model can recompute

**Found by** an independent test of recovery and upgrades, run by a model.

**Symptom.** A run of 0.4.0 had lost both copies of its last saved slice's start state. `model attach` failed with the advice to run `model attach`, and the run stayed stalled.

**Cause.** The check of the model always solved the last saved slice.

**Fix.** It solves the last slice whose start state a live node has. For slice 0, the model computes that state, which must have the certified digest.

**Cost.** Each lost state takes about 12 s to rule out. An earlier slice is weaker evidence if the model differs only in later steps; a recomputed slice is still compared with its certificate.

**Test.** `test_earlier_slice_checks_the_model_if_later_start_states_are_lost`.
