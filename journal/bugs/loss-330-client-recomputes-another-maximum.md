# A client could not recompute a run with a wholly masked maximum

**Found by** an independent test of loss-261's fix, run by a model. It was never released.

**Symptom.** `fetch --step` and `verify --serial` failed for a new run whose Python model passed a wholly masked array to `compute_max`.

**Cause.** `checks_model_arrays` is outside the problem that a client reads, and should only add errors. It also changed that maximum from NaN to -inf.

**Fix.** The maximum does not depend on it. A wholly masked tile ranks below every number, and a wholly masked domain gives NaN, as the serial solve of 0.5.0 did.

**Tests.** `test_run_with_a_wholly_masked_maximum_can_be_recomputed`, `test_wholly_masked_tile_is_below_every_number`.
