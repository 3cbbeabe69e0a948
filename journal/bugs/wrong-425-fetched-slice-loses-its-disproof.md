# A command run's fetched slice lost the disproof of its bound

**Found by** an independent test of continuations, run by a model.

**Symptom.** After `nondeterministic_model`, a slice of `fetch --partial` was continued by its path without `new_chain`, at a bound of 0.

**Cause.** `slice.json` had no failure code, and the continuation read nothing else.

**Fix.** `fetch` writes `bounds_disproved_by` into `slice.json`. A continuation reads it there or, for a slice that was delivered before the failure, in the `run.json` beside it that lists its digest.

**Cost.** None.

**Test.** `test_fetched_slice_with_a_disproved_bound_needs_a_new_chain`.
