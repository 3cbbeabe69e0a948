# An annual mean needs `start_date` after `ncrename -d`

**Found by** an independent test of the fixes of NetCDF inputs, run by a model. It was a regression.

**Cause.** Every `-d` in the history counted as a hyperslab, and one of a dimension that had since been renamed as a selection of times.

**Fix.** `list_history_commands` alone decides whether a command may select times, and follows renamings.

**Test.** `test_annual_mean_with_a_renamed_dimension_needs_no_start_date` in `tests/netcdf/test_input_evidence.py`.
