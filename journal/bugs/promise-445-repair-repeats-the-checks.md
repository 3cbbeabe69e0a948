# The repair of one slice repeated all earlier ones

**Found by** an independent test of repairs, run by a model. It was never released.

**Symptom.** The recomputation of slice 14 launched a model with dated restart files 16 times.

**Cause.** A repair's task has no evidence, and was taken for a new slice of 0.5.0. The first slice repeated its split check, which is stricter than that of 0.5.0.

**Fix.** A repair's task says that its slice is saved. The certificate's digests check it, so it is one launch.

**Cost.** None.

**Test.** `test_lost_slice_is_recomputed_by_one_launch`.

## A further solve

In 10 of 40 repetitions of that test, the steps of slice 1 were launched too. [promise-72](promise-72-repair-solves-twice.md) has the cause and the fix.
