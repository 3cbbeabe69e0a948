# The retry of a run of 0.5.0 is not checked

**Found by** an independent review of the fixes of jobs and models, run by a model.

**Symptom.** The retry completed with the -999 beneath a mask, although a submission of the same file failed.

**Cause.** A retry copies the stored problem, which lacks `checks_model_arrays`.

**Fix.** A retry sets it. If it imports slices, `first_checked_step_index` limits the checks to the fine solves after them, so those slices stay recomputable. Neither is part of the digest.

**Rejected.** Checking everything, which repeats loss-261 for a thinned imported slice. Importing nothing, which would discard the work of every plug-in of 0.5.0, since a record does not know a bundle's language.

**Cost.** The retry of a correct model that reads `input[first:first + 64]` beyond the end now fails, as its submission does. Correct it, and continue from the last saved slice.

**Tests.** `ArrayChecksTest` and `test_retry_checks_only_the_fine_solves_after_its_imported_slices`.
