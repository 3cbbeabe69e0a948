# A required restart file hid the mistaken use of another

**Found by** an independent review of the fix of wrong-350, run by a model. It was never released.

**Symptom.** A model that needs `restart_0`, and opens the last match of `restart_*`, completed with 120 instead of 144.

**Cause.** Once a file was required, none with a like name was left out again.

**Fix.** For such names, the slice is repeated without the newest files instead. The first slice that ignores them is compared with one launch.

**Rejected.** Recording single names: a model that reads each previous year would be compared every year, at a quadratic cost.

**Cost.** Such a model's slices are solved twice until one ignores those files. A mistake after that comparison has passed, or at the start of a continuation of one slice, is not seen (wrong-46). The result still equals that in one directory.

**Test.** `test_slice_that_opens_an_old_restart_file_by_mistake_is_refused`.

## The remaining forms

**Fix.** Within a run, the rule above is deleted, and every restart is compared (wrong-603). If a continuation's first slice needs an older file of a series, the restart at its end is compared too, even past the run's end:
a model that chooses by name repeats its mistake there. If the model cannot run that far, the slice must depend on some file of the preceding launch.

**Cost.** One more slice for a continuation with a series of carried files, and three more if it needs one. A mistake at a continuation's start that the next restart does not repeat is a form of wrong-46.

**Test.** `test_old_file_that_is_opened_after_a_passed_comparison_is_refused`, `test_continuation_that_requires_an_old_file_and_opens_another_is_refused`.
