# The annual mean of a region is refused

**Found by** an independent test of the fixes of NetCDF inputs, run by a model.

**Symptom.** The `ncwa` mean of a climatology needed `start_date` if `ncks -d` had selected latitudes.

**Cause.** The fix of input-238 took a hyperslab of any dimension for a selection of times.

**Fix.** The time is a scalar, so a hyperslab of a dimension that the variable still has selected no times.

**Rejected.** Recognizing the time dimension by its name, which can be anything.

**Cost.** A hyperslab of another dimension that was removed or renamed later still needs the key.

**Test.** `test_only_a_selection_of_times_dates_an_annual_mean` in `tests/netcdf/test_input_evidence.py`.
