# Other versions of NetCDF or HDF5 give other bytes

**Found by** an independent test of suspected bugs, run by a model.

**Symptom.** The canonical copy of a NetCDF-4 file has the node's library versions in `_NCProperties`, so one `problem_sha256` can have two results with equal values.

**Cause.** The node's libraries write the copy, and they are no part of the problem.

**Still open.** These were considered:

| Fix | Why not |
|---|---|
| A constant `_NCProperties` | It would pass the test, but neither library promises equal layouts across versions. |
| The versions as a part of the CPU class | No submission knows whether a model writes NetCDF-4. Every command run, and its chain, would wait for good after an upgrade of the nodes' system, and a mixed fleet would be split. |
| Overwriting the stamps in the model's own file | A stamp of another length moves the later objects. |
| The libraries of the bundle | A static program has none, and they need the bundle's libc. |
| An encoder of HDF5 in parareal, or linking fixed versions | Either removes the dependence, and is the fix to try. It needs a new `model_version`. |

**Test.** `test_rewritten_output_does_not_depend_on_the_library_versions`, an expected failure.
