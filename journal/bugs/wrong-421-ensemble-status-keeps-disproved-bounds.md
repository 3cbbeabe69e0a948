# An ensemble's status keeps disproved bounds

**Found by** an independent test of the connectors, run by a model.

**Symptom.** The members started from a slice of a spin-up, which then failed with `error_bound_contradicted`. Each run's status had no bound, but the ensemble's had 1.3e-5.

**Cause.** Only the endpoints of runs and lists read a run's ancestors.

**Fix.** `PredecessorReader::add_inherited_errors` serves lists and ensembles, and a cancelled member's status passes through it too.

**Cost.** One request for each member that was started from an active run, until that run is complete.

**Test.** `test_deleted_failure_withdraws_the_bounds_of_an_ensemble_and_its_delivery`.
