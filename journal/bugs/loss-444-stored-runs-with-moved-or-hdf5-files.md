# The released states of correct runs of 0.5.0 could not be regenerated

**Found by** an independent test of upgrades, run by a model. It was never released.

**Symptom.** After the upgrade, `fetch --step` failed with "the saved state files differ" if the restart was HDF5 with dimension scales, the model kept its last restart with `mv`, or it made an output with `cp -p`. A new job with that `mv` was refused.

**Cause.** The fixes of loss-140 and wrong-142 changed the bytes of stored problems too. The split check also expected the moved file from one launch.

**Fix.** A problem of 0.5.0 saves no moved or copied file, and its HDF5 gets that release's copy if the copy has every dataset and attribute.
In a new problem, a moved or copied restart file counts as carried (wrong-350), since its launch has not produced its content.

**Rejected.** The copy of 0.5.0 even if it loses objects: an unfinished run would go on losing them. Saved slices get it: see loss-527.

**Cost.** A stored problem still saves no output that `cp -p` has made of an input, and `verify` does not report that. A restart file with a preserved time is neither scanned nor compared.

**Test.** `CommandSolverTest.StoredProblemSavesNoMovedOrCopiedFile`, `CanonicalFileTest.ConvertsTheHdf5OfAStoredProblemOnlyIfNothingIsLost`, `test_model_may_keep_its_preceding_restart_file_under_another_name`. All three forms were also run with the programs of 0.5.0.
