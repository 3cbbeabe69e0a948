# `land_value = 0` turns water at 0 °C into land

**Found by** an independent test of the fixes of NetCDF inputs, run by a model.

**Symptom.** A true 0.00 °C in the bottom level, or above another zero, became land with the column below it. 0.5.0 had these cells right.

**Cause.** The fix of input-120 accepted a three-dimensional zero only directly above another value.

**Fix.** Any deeper value confirms water. The other zeros in the job's water are judged together for each record: if each lies within 0.5 K of the
values beside, above and below it, the file has the job's floor, and all are data. If none does, all are land. If only some do, the job is refused,
and `missing_value` chooses either reading.

**Rejected.** Deciding each cell alone: a polar file with a shallower floor would be guessed. The limit of 2 K for confirmed water: most deep water
lies within it.

**Cost.** A file whose land in the job's water lies entirely within 0.5 K of 0 °C equals one with true zeros, and is read as that.

**Test.** `test_zero_in_polar_water_is_data` and `test_zero_that_may_be_land_or_data_needs_missing_value` in `tests/netcdf/test_land_values.py`.
