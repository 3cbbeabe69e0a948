# Axes and instants that seem to have one reading are refused

**Found by** an independent test of NetCDF inputs, run by a model.

**Symptom.** `lat(latitude)` was "no coordinate variable", `depth_std` in metres was to be averaged, and a series with `time: point` needed a key.

**Cause.** A coordinate needed the name of its dimension or a mention in `coordinates`, and a depth one of four names.

**Fix.** A dimension that is named as a longitude or latitude takes the only such variable along it. A dimension's own variable whose name starts with `depth`, and whose units are a length, is a depth.

**No fix for instants.** cdo and xarray keep `time: point` on a mean. After `cdo --no_history settaxis -monmean`, monthly means equal instants on the first of each month, byte for byte, and would be 15 days
early. `test_processed_cdo_mean_of_instants_needs_time_stamp` shows such files. They keep their one key.
An unmodified result of this release could be recognized by its checksum. That was not built: the checksum belongs to a higher layer than the reader of inputs, and each use would hash the whole file.

**Test.** `test_axes_with_other_names_have_one_reading` in `tests/netcdf/test_declared_inputs.py`.
