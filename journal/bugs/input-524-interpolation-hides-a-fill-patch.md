# A patch of undeclared zeros becomes water on a finer grid

**Found by** an independent test of the fixes of NetCDF inputs, run by a model, as a remaining form of input-100.

**Cause.** The rim was that of the job's grid, where the interpolation has spread the step over several cells.

**Fix.** The rim lies one cell of the file beyond the patch.

**Test.** `test_patch_is_found_on_a_finer_grid` in `tests/netcdf/test_land_values.py`.
