# A retry of a retry kept a disproved bound

**Found by** an independent test of the protocol's fixes, run by a model.

**Symptom.** Another retry of the first source failed with `error_bound_contradicted`. The source and its direct retry lost their bounds, but the second retry, with the same slices, and its continuation kept theirs.

**Cause.** `RetryIndex` listed only the ended retries of a run and of its direct source.

**Fix.** It follows the sources in the catalog, also through tombstones, for as long as each retry has reused slices.

**Cost.** The status of an unfinished retry of a retry reads the records of more runs.

**Test.** `RetryIndexTest.RetryOfARetryRestsOnTheOtherRetriesOfTheFirstSource`.
