# `dayofyear` is taken for a lead time

**Found by** an independent test of the fixes of NetCDF inputs, run by a model.

**Symptom.** xarray's `groupby("time.dayofyear")` of a file with a scalar `reftime` was refused.

**Cause.** Beside a reference time, the fix of input-125 accepted only `month` as the name of a time of year.

**Fix.** It accepts `dayofyear`, the only other name that the decoder knows, too.

**Test.** `test_day_of_year_beside_a_reference_time_is_no_lead_time` in `tests/netcdf/test_declared_inputs.py`.
