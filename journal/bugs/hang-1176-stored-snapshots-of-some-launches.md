# Stored runs with start snapshots in some launches failed

**Found by** an independent review of the fixes of command models, run by a model. It was never released.

**Symptom.** A run of 0.5.0 with the model of hang-1172 failed `verify --serial`, or failed after the upgrade.

**Cause.** The launch that wrong-900's fix added applied to all model versions.

**Fix.** A run that samples its restarts, as all of 0.5.0 do, does not make it.

**Test.** `test_start_snapshots_may_have_time_0` has that model, in a new run.
