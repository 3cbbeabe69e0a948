# A remapped regional mean of two Januaries starts the job in July

**Found by** an independent test of the fixes of NetCDF inputs, run by a model. It was a regression of input-362's fix.

**Cause.** A hyperslab of a dimension that the variable no longer has counted as a selection of times, and so hid the years of the joined files. A remapping renames dimensions without saying so.

**Fix.** Doubt now leads to a request for `start_date` in both uses. Only a hyperslab that is known to select times hides the years, and any unknown one dates the mean of a cycle.

**Test.** `test_mean_of_januaries_in_another_month_needs_start_date` in `tests/netcdf/test_input_evidence.py`.
