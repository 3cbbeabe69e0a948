# wrong-16: a model's floating-point mode changed the service's arithmetic

**Found by.** An independent test of earlier leads, run by a model.

**Symptom.** With a plug-in that set flush-to-zero or upward rounding, the means of `fetch` and `serial` differed at tolerance 0, and `verify --recompute` failed.

**Cause.** No call of a model saved or restored the floating-point environment.

**Fix.** Each loaded plug-in has its own environment. `call_plugin` installs it for every call, and restores the service's afterwards. It starts as the
library's initializers leave it.

**Rejected.** Only restoring the service's mode: a model that sets its mode once, in `create`, would compute other bits than its stored runs.

**Cost.** Two exchanges of the environment per call. Means and bounds that an earlier release stored under a leaked mode stay as they are, and
may not pass `verify --recompute`.

**Test.** `test_rounding_mode_applies_only_to_the_model`, for a mode set in the solver, in `create` and in an initializer.

**A further form.** An independent test of the clients, run by a model, found that the model's mode also applied within the gang's functions. With downward rounding,
`pow` gave `reduce_integers` an empty part, and the member died of SIGFPE. `TileGang::call_member` now sets the default mode for each such call.
The test is `test_model_that_rounds_downward_can_reduce`.

**What remains.** The stored means are results that the run's record names by their digests, and clients may have fetched them. A correction would give a complete run other bytes,
which an upgrade must not do. The record does not hold the mode, so `verify --recompute` cannot distinguish such a mean from a corrupt one without a tolerance.
`test_old_means_do_not_depend_on_the_rounding_mode_of_the_model` shows a run of 8fb0f03, as an expected failure.

**Later.** [restart-files](../restart-files.md) describes what became of the remainder.

The stored means cannot be changed: their digests are the run's result, and the record does not hold the mode. `tests/known_issues/test_unverifiable_results.py` shows it on a stored cluster of 0.3.0.
