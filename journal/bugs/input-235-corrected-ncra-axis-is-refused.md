# An `ncra` climatology with a corrected axis is refused

**Found by** an independent test of the fixes of NetCDF inputs, run by a model.

**Symptom.** With its axis set to the days 15, 45, ..., 345, or to equal months, no key helped.

**Cause.** The fix of input-124 read every spacing that does not follow the months as a shift, and only `settaxis` lifted that.

**Fix.** Equal spacing shows no shift, so such a cycle need only start in January, as with `360_day`. `time=array(...)` of `ncap2` lifts the check as
`settaxis` does.

**Rejected.** Lifting it after any `ncap2`: most leave the axis as it is.

**Test.** `test_equal_months_of_an_ncra_climatology_start_in_january` in `tests/netcdf/test_safe_advice.py`.
