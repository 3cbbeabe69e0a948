# A continuation started from the restart that its predecessor had refused

**Found by** an independent review of the comparison of every restart, run by a model. It was never released.

**Symptom.** A run failed because its restart at step 12 was inexact. Its continuation from the last saved slice started there, and completed with 30 instead of 34.

**Cause.** The refusal failed the slice after the restart. The one before it was saved, although its restart files were known to be incomplete.

**Fix.** The refusal fails the slice that ends at the restart, so no run, path or delivery has that state. The refusal no longer travels in the evidence.

**Cost.** That slice's outputs, which are right, are not saved. Where the next task makes the comparison (hang-780, or a sampled run), the slice before it is already saved, which remains a form of wrong-46.

**Test.** `test_late_dependence_on_restarts_fails_the_slice_that_ends_there`.
