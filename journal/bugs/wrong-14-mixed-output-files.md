# wrong-14: output files mixed two runs

**Found by.** Independent tests of the clients and of earlier tests' leads, each run by a model.

**Symptom.** A shorter run's step files replaced part of a longer run's. Fetching slices removed the `PARTIAL` label
of step files. `--raw` replaced the job's own start state. Another job's snapshots stayed beside new means.

**Cause.** The guards considered only slice files and NetCDF inputs.

**Fix.** A series of steps is refused if other step files lie within or after it. Earlier ones may be its
predecessor's, and single steps may be collected in one directory. The label stays while any state file does that it
may cover. A state file is an input, and `--raw` replaces none. The snapshots get a warning only: they may be this
run's, or the only copy of another result, and they name their own run.

**Cost.** Repeating `--every` into a directory that also has a later run of the chain is refused.

**Test.** `test_step_files_of_two_runs_are_not_mixed` and the three tests after it.
