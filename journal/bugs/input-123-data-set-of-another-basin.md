# A data set is used with other land, layers or open edges

**Found by** an independent test of data sets, run by a model.

**Symptom.** Jobs on data sets were up to 3.55 K from the jobs with the files, or were accepted where those need a key: with forcing that was imported
without land, a bathymetry in its own data set, an absent `depth_bounds`, or a boundary without `edges` in a continuation.

**Cause.** Conversion and checks depend on the basin, but only the inputs that two sides both had were compared.

**Fix.** `check_data_set_basins` compares each data set's basin with the job's. Other layers, another coast in a continuation, a newly opened edge,
dry water without a key and a `land_value` for other land are refused. For other forcing, the checks of fill values and missing values run again on
the stored records. A replaced initial temperature and a restart file also compare absent depth bounds.

**Rejected.** Storing a hash of the basin and refusing any other. A data set already holds its basin and its keys, so those of 0.5.0 need no other
path, and forcing that was imported alone stays usable where it is right.

**Cost.** Forcing with missing values and another basin is downloaded once per command. Zeros on land that is smaller than a cell are not seen in
stored means, so a flux with under 1% of them passes, although its file would need a key.

**Test.** `tests/netcdf/test_input_basins.py`, with a seeded test over divisions of the inputs.
