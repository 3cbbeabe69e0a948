# An ensemble with a dimension named `step` cannot be fetched

**Found by** an independent test of the connectors, run by a model.

**Symptom.** HDF5 refused the joined file.

**Cause.** Dimensions avoided only the names `time` and `bound`, and not those of the result's own variables.

**Fix.** They avoid all of these, so such a dimension is now `step_` in every result.

**Test.** `tests/runs/test_ensemble_axes.py`.
