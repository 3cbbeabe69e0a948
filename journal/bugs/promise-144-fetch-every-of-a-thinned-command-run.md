# `fetch --every` omitted a command model's released states

**Found by** an independent test of command models, run by a model.

**Symptom.** It exited with 0, and wrote only the last state.

**Cause.** The selection required a stored state even with `--every`.

**Fix.** Such a state is regenerated, as for `--step`. Without `--every`, the summary has `released_slice_count`.

**Cost.** The client runs the model.

**Test.** `test_fetch_every_regenerates_released_states`.
