# A file's land in a coastal cell is a flux of 0

**Found by** an independent test of the fixes of NetCDF inputs, run by a model.

**Symptom.** With `land_value = 0`, one cell off California was 84 W/m² off in April, and right in September.

**Cause.** The fix of input-232 took a zero for data if it lay no further from the nearby fluxes than those vary, which holds for most net fluxes.

**Fix.** A flux is exactly 0 only where it is cut off, as sunlight is. So a zero needs another one among the nearest known fluxes, or a record of one sign that comes as near as a sunrise
explains. A mean of a day has only the edge of the polar night, with a fifth of that gradient.

**Remains.** An hourly or steady record of one sign whose coastal values are that small. It equals a sunrise.

**Cost.** A packed net flux that is exactly 0 in a coastal cell gets the nearest value.

**Test.** `test_land_in_a_coastal_cell_is_no_flux_of_zero` and `test_only_a_short_record_has_a_sunrise` in `tests/netcdf/test_land_values.py`.
