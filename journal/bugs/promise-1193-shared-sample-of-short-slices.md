# A job in a large plan pays the hash of another job's short slices

**Found by** an independent test of the fix of [promise-1131](promise-1131-forecast-omits-the-hash.md), run by a model.

**Symptom.** After 64 jobs with slices of one step, a job of 100 s was expected to take 11,757 s.

**Cause.** It shared their sample, whose time per step includes a hash per slice.

**Fix.** Jobs with a bundle share a sample only if their slices' lengths are within a factor of 2.

**Test.** `SampleSelectionTest.BundledJobsWithMuchLongerSlicesGetTheirOwnSample`.
