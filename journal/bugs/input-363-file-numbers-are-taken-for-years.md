# Files that are numbered 1800 to 2299 need `start_date`

**Found by** an independent test of the fixes of NetCDF inputs, run by a model. It was a regression of input-233's fix.

**Cause.** Any such number in the names of the averaged files counted as a year.

**Fix.** They are years only if the mean's stamp lies within a year of their range.

**Test.** `test_numbered_files_are_not_taken_for_years` in `tests/netcdf/test_input_evidence.py`.
