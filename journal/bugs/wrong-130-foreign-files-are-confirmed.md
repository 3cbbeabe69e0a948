# A command model's delivery confirmed another run's files

**Found by** an independent test of delivery, run by a model.

**Symptom.** After the claim and the first slice of another cluster's result were removed, 12 of 17 delivered files were that run's. A bucket that ignores conditions was accepted.

**Cause.** Equal sizes counted as equal content, and only Zarr's path called the probe.

**Fix.** Both paths acquire a `ResultClaim`, which probes. A file is kept only if its version shows its content. A `slice.json` with other digests, or a `run.json` without a claim, stops the attempt with an explicit error.

**Tests.** `test_slice_of_another_run_is_not_confirmed`, `test_command_model_needs_conditional_writes`.
