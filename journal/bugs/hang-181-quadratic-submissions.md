# Submissions on one data set take quadratic time

**Found by** an independent test of limits, run by a model.

**Symptom.** The daemons' CPU time per member grew from 31 to 141 ms over 1,500 members.

**Cause.** The data set's register had one reference for each run, and each submission stored all of it twice.

**Fix.** Every index entry names its run's data sets. Beyond 64 references, the register drops the oldest ones whose runs have such an entry in the catalog, and sets a flag.
With the flag, a deletion first lists the runs through all storage nodes, needs answers that cover every creation, and looks up those that name the data set.

A run whose reference was dropped before the deletion read the register exists when the list begins, so the list has it. Any later change raises `reference_version`, which refuses the deletion.

**Failed attempt.** Storing no reference beyond the 64th, and only raising the version. A holder repeats a change until it has no effect, so that never ended.

**Rejected.** Batching or packing the references only divides the quadratic term. An ordinary list asks only the neighbours in a cluster of over 17 nodes, and could miss a run.

**Cost.** Deleting such a data set needs a majority of every possible group of holders. The references of the runs that had ended under 0.5.0 stay.
A submission still stores the content's list of parts twice.

**Tests.** `tests/netcdf/test_data_set_references.py` and `DataSetTest.RunBeyondTheReferencesKeepsItsDataSetUntilItIsDeleted`.
