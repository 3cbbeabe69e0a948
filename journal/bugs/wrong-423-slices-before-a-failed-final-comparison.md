# Wrong slices kept their bound after the final comparison had failed

**Found by** an independent test of continuations, run by a model. It was never released.

**Symptom.** A run failed in its last slice, "earlier slices may be wrong too". Their bound stayed 0, and a continuation completed with 120 instead of 144.

**Cause.** The comparison of wrong-320 came after the slices were reported, and ended as `model_failure`, which disproves no bound.

**Fix.** That of wrong-350: a slice is tested before it is reported. Only a problem of 0.5.0 still has a check at its end, whose failure is now `split_changes_result`.

**Cost.** That disproves the run's right slices too. They lack the file as well.

**Test.** `test_slice_that_opens_an_old_restart_file_by_mistake_is_refused`, `CommandSolverTest.RefusesAStoredRunWhoseStateNeedsADroppedFile`.
