# A temporary data set is not repaired once its newest runs are deleted

**Found by** an independent test of the fix of hang-181, run by a model.

**Symptom.** All but the first of 80 runs were deleted. A part then stayed at two copies after a node's death.

**Cause.** The maintainer read only the register's 64 references, and repeated a refused deletion instead of the repair.

**Fix.** It also looks for the runs whose index entries name the data set.

**Test.** `test_temporary_data_set_is_repaired_after_its_newest_runs_are_deleted`.
