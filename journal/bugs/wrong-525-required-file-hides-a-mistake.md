# A required restart file hid the mistaken use of another

**Found by** an independent review of the fix of wrong-350, run by a model. It was never released.

**Symptom.** A model that needs `restart_0`, and opens the last match of `restart_*`, completed with 120 instead of 144.

**Cause.** Once a file was required, none with a like name was left out again.

**Fix.** For such names, the slice is repeated without the newest files instead. The first slice that ignores them is compared with one launch.

**Rejected.** Recording single names: a model that reads each previous year would be compared every year, at a quadratic cost.

**Cost.** Such a model's slices are solved twice until one ignores those files. A mistake after that comparison has passed, or at the start of a continuation of one slice, is not seen (wrong-46). The result still equals that in one directory.

**Test.** `test_slice_that_opens_an_old_restart_file_by_mistake_is_refused`.
