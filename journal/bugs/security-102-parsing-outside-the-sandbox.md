# The worker parsed a model's files outside the sandbox

**Found by** an independent test of suspected bugs, run by a model.

**Symptom.** A state named `a\canary.nc`, with a link `a`, read and created files of the node. A cycle of HDF5 groups exhausted the worker's memory.

**Cause.** NetCDF takes a backslash for a slash, and recurses without a limit. Both ran in the process that can read the cluster's key.

**Fix.** A launch's files are first moved to numbered names in a directory of their own. Every operation that parses one is a request to a `FileInspector`, which starts a copy of the executable in bubblewrap, confined like a model's, with only that directory and
the shared libraries, and with limits on memory and time. Comparisons mount it read-only. The worker trusts neither the response's error code nor the files' types afterwards. A file whose groups are no tree is raw (loss-140).

**Rejected.** Landlock, which not every kernel with user namespaces has. A fork without `exec`, since the client has threads.

**Cost.** 100 launches with a small NetCDF restart took 7.9 to 9.1 s of CPU time instead of 2.1 to 2.4 s, on a busy host. Launches without NetCDF files start no such process. Without isolation, it has only the limits.

**Test.** `test_backslash_in_a_name_reaches_no_other_file`, `test_netcdf_files_are_parsed_in_a_sandbox`, and the cycle in `CanonicalFileTest.LeavesAFileUnchangedWhoseCopyWouldLackAnObject`.
