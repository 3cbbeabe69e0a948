# A list of data sets ignores `max_dry_fraction`

**Found by** an independent test of the fixes of NetCDF inputs, run by a model.

**Symptom.** A bathymetry and an initial temperature in separate data sets were refused for 0.588% of dry water, although both imports allowed 10%.

**Cause.** The fix of input-123 accepted no dry water at all, because no import recorded the key.

**Fix.** Each report records `max_dry_fraction`, and whether the grid omits the file's last level. `check_stored_volume` applies them and
`allow_missing` as the job with the files does.

**Rejected.** Refusing the data sets of 0.5.0, whose key is unknown: correct ones would be unusable, and their files may be gone.

**Cost.** Dry water between separate data sets of 0.5.0 stays unchecked, as it was in 0.5.0.

**Test.** `test_separate_imports_keep_their_limit_of_dry_water` in `tests/netcdf/test_input_basins.py`.

## No fix for the data sets of 0.5.0

With the programs of 0.5.0, the bathymetry and the temperature of `test_separate_data_sets_of_0_5_0_limit_their_dry_water` were each imported with and without `max_dry_fraction = 0.6`. The descriptions and
the digests of all blobs were equal. The job with the files runs in the first case and is refused in the second, so any rule on these data sets is wrong for one of them.

A new key in the job would be requested of every such pair with dry water. That is the usual case for two products, such as those of `examples/north_atlantic.toml`, and those jobs run correctly today.
The unchecked job has the bits that the files give with the key. Importing both again restores the check.
