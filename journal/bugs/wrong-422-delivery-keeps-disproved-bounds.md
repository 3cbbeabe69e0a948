# A delivery writes bounds that are already disproved

**Found by** an independent test of the connectors, run by a model.

**Symptom.** A continuation's store became available after the failure of the run that it continues. It got a bound of 1.3e-5, while the status and `fetch` had none.

**Cause.** The delivery service read the record's status, which has only the run's own failure.

**Fix.** Each attempt that writes asks `AncestorReader`, as the API does.

**Cost.** Such a delivery waits while an ancestor's record is unavailable.

**Test.** `test_deleted_failure_withdraws_the_bounds_of_an_ensemble_and_its_delivery`.
