# Axes and instants that seem to have one reading are refused

**Found by** an independent test of NetCDF inputs, run by a model.

**Symptom.** `lat(latitude)` was "no coordinate variable", `depth_std` in metres was to be averaged, and a series with `time: point` needed a key.

**Cause.** A coordinate needed the name of its dimension or a mention in `coordinates`, and a depth one of four names.

**Fix.** A dimension that is named as a longitude or latitude takes the only such variable along it. A dimension's own variable whose name starts with `depth`, and whose units are a length, is a depth.

**No fix for the instants of other programs.** cdo and xarray keep `time: point` on a mean. After `cdo --no_history settaxis -monmean`, monthly means equal instants on the first of each month, byte for byte, and would be 15 days
early. `test_processed_cdo_mean_of_instants_needs_time_stamp` shows such files. They keep their one key.

**Fix for results.** No tool keeps a result's checksum valid, so it proves that records without bounds are instants. It is checked only where a key would be requested, so no accepted job changes.

**Cost.** Such a job hashes each whole file. `convention = "instants"` avoids that. Results of 0.5.0 have no checksum, and keep their key.

**Test.** `test_axes_with_other_names_have_one_reading`, `test_unmodified_snapshots_need_no_key` and `test_modified_snapshots_need_a_key` in `tests/netcdf/test_declared_inputs.py`.
