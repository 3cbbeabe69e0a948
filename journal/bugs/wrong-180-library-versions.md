# Other versions of NetCDF or HDF5 give other bytes

**Found by** an independent test of suspected bugs, run by a model.

**Symptom.** The canonical copy of a NetCDF-4 file has the node's library versions in `_NCProperties`, so one `problem_sha256` can have two results with equal values.

**Cause.** The node's libraries write the copy, and they are no part of the problem.

**Fix.** A problem with the model version `command-3` gets its copy from `Hdf5Encoder`, which writes the file format itself. The library only reads the source's objects and stored chunks.
The copy has HDF5 1.8's structures: fractal heaps for more than 8 links or attributes, or for one above 64 KiB, version 1 B-trees of chunks, and a constant `_NCProperties`.
It keeps the attributes that NetCDF hides, so it needs no knowledge of NetCDF's conventions. Classic files have one specified layout, and are copied as before.

The copy replaces the model's only file, so it is first read back through both libraries. Its dimensions, variables, fill values, attributes, and values or stored chunks must equal the source's. Otherwise the file stays as written.

**Checked.** Nodes with HDF5 1.10.6 and NetCDF 4.8.1 gave the same bytes as a client with 1.10.8 and 4.9.0. HDF5 2.2.0 with NetCDF 4.10.1, and HDF5 1.10.8 with NetCDF 4.9.0, read the copies of the test's files and of 240 random ones, and append to them, as they do with the sources.

**Cost.** About 1,200 lines, and a second read of the source and of the copy. The library's encoder stays for the versions `command` and `command-2`, whose stored bytes cannot change; a host with other libraries gives an explicit error when it recomputes them.
A variable of strings loses its compression, which covered only the references to its strings.

**Rejected.**

| Fix | Why not |
|---|---|
| A constant `_NCProperties` | It would pass the test, but neither library promises equal layouts across versions. |
| The versions as a part of the CPU class | No submission knows whether a model writes NetCDF-4. Every command run, and its chain, would wait for good after an upgrade of the nodes' system, and a mixed fleet would be split. |
| Overwriting the stamps in the model's own file | A stamp of another length moves the later objects. |
| The libraries of the bundle | A static program has none, and they need the bundle's libc. |

**Tests.** `tests/models/test_netcdf4_copies.py`, which also fixes the digest of one copy, and `CanonicalFileTest.OnlyEarlierModelVersionsUseTheLibraryEncoder`.
