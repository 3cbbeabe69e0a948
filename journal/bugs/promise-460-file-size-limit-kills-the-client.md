# A limit on file sizes killed the client of a NetCDF model

**Found by** an independent review of the fixes of command models, run by a model. It was never released.

**Symptom.** After `ulimit -f 20000`, `serial` died of SIGXFSZ. Release 0.5.0 completed.

**Cause.** The reader of security-102 runs a copy of the program in a memory file, to which that limit applies.

**Fix.** If the program exceeds the limit, the reader runs the installed file, through a read-only mount.

**Cost.** Under such a limit, a launch fails on a node whose program has been replaced, until the node restarts.

**Test.** `test_netcdf_files_are_read_under_a_file_size_limit`.
