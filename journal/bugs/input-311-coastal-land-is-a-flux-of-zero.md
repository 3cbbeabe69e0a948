# A file's land in a coastal cell is a flux of 0

**Found by** an independent test of the fixes of NetCDF inputs, run by a model.

**Symptom.** With `land_value = 0`, one cell off California was 84 W/m² off in April, and right in September.

**Cause.** The fix of input-232 took a zero for data if it lay no further from the nearby fluxes than those vary, which holds for most net fluxes.

**Fix.** A flux is exactly 0 only where it is cut off, as sunlight is. So a zero needs another one among the nearest known fluxes, or a record of one sign that comes as near as a sunrise
explains. A mean of a day has only the edge of the polar night, with a fifth of that gradient.

**A failed attempt for a series.** A cell that was 0 in every record, and implausible in one, was taken for land in all. That read an hourly series correctly, but ice and the polar night are constant too,
and one later record changed them for months ([wrong-1153](wrong-1153-later-record-thaws-a-bay.md)). It was undone.

**No fix for one record.** Fluxes of 0, 20, 40, 60 W/m² from the job's coast are a sunrise at the first cell, and also a file whose first cell is land. The bytes are equal, and the true
fluxes are 0 and about 20. A key for such records would be requested of every steady or short series with a night at its coast, although its job already has `land_value`. The error is at most what a sunrise explains up to the nearest known fluxes.

**Cost.** A packed net flux that is exactly 0 in a coastal cell gets the nearest value.

**Test.** `test_land_in_a_coastal_cell_is_no_flux_of_zero` and `test_only_a_short_record_has_a_sunrise` in `tests/netcdf/test_land_values.py`.
