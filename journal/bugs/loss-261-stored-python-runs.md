# The checks of the Python adapter break stored runs

**Found by** an independent review of the fixes of jobs and models, run by a model.

**Symptom.** After the upgrade, a correct model that read `input[first:first + 64]` could neither finish its run nor regenerate a thinned state.

**Cause.** The fix of wrong-152 refuses clipped ranges and masked values in the adapter, which is no part of the immutable bundle.

**Fix.** `complete_problem` sets `SchemeParameters.checks_model_arrays`, and the adapter checks only with it. Stored runs lack it, also those that were queued. It is
outside `problem_sha256`, since it decides only whether a solve fails, and so it is part of the key by which a worker is reused.

**Rejected.** A mark in the bundle, which changes its digest, so that a request ID is not recognized, and which a new continuation would inherit unset. A new scheme
version, with which stored runs stop iterating. Refusing only ranges that begin beyond the input, which misses a short last slice.

**Cost.** A run of 0.5.0 that was wrong for these causes stays wrong, and `verify --serial` repeats it; `serial` of its job file fails.

**Test.** `test_stored_run_without_the_checks_gets_the_arrays_of_its_release` and `test_new_run_fails_on_a_masked_value` in `tests/models/`.

**A queued run.** The start of a run that 0.5.0 queued parsed its job again, and so validated a problem without a scheme, which has the checks. It now passes an empty scheme.
`BundledStartTest.RunWithoutArrayChecksIsValidatedWithoutThem` shows it.
