# `land_value = 0` loses the night in bays

**Found by** an independent test of the fixes of NetCDF inputs, run by a model.

**Symptom.** An hourly solar flux with the job's own coast was refused in the Mediterranean, or got a neighbour's sunlight at night.

**Cause.** The fix of input-120 let a patch of zeros continue only one cell from open water.

**Fix.** A zero flux in other water is plausible if the nearest known fluxes lie no further from it than they vary. If that holds for every such cell
of a record, all are data, as in 0.5.0.

A sunrise may explain up to 35 W/m² per degree of distance: the local variation alone failed in the Baltic and the Red Sea, where one cell is lit first.

**Rejected.** Following a patch of zeros along the coast: one night cell would turn a file's wider coast into zeros in daylight. Comparing records:
each is converted alone.

**Cost.** A record that also has a wider coast than the job still lacks the zeros of its bays.

**Test.** `test_night_reaches_the_end_of_a_bay` in `tests/netcdf/test_land_values.py`.
