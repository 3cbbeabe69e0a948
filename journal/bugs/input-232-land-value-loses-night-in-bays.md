# `land_value = 0` loses the night in bays

**Found by** an independent test of the fixes of NetCDF inputs, run by a model.

**Symptom.** An hourly solar flux with the job's own coast was refused in the Mediterranean, or got a neighbour's sunlight at night.

**Cause.** The fix of input-120 let a patch of zeros continue only one cell from open water.

**Fix.** A zero flux in other water is plausible if the nearest known fluxes lie no further from it than they vary. If that holds for every such cell
of a record, all are data, as in 0.5.0.

A sunrise may explain up to 35 W/m² per degree of distance: the local variation alone failed in the Baltic and the Red Sea, where one cell is lit first.

**Rejected.** Following a patch of zeros along the coast: one night cell would turn a file's wider coast into zeros in daylight.

**Test.** `test_night_reaches_the_end_of_a_bay` in `tests/netcdf/test_land_values.py`.

## A wider coast in a series

One cell of the file's land in the job's water made all unconfirmed zeros of a record missing, also those of a bay at night.

**A failed attempt.** A first pass took the cells that lack the value in some record for water, and judged them without the constant ones. Of 700 generated fluxes of sunlight on real coasts, 17 became better and 1 worse.
But real products also lack cells in only some months. Together with the attempts of wrong-1154 and wrong-1155, it made 58 of 600 regions of real fluxes worse and 7 better ([wrong-1216](wrong-1216-gaps-become-a-flux-of-zero.md)). It was undone, so each record is judged alone.

**No fix for a bay that is 0 in every record,** as in a steady flux or a polar night. Take the file of `test_night_reaches_a_bay_beside_a_wider_coast`. Its producer's land either includes the
four western cells of the bay, or these are water at night. Both producers write the same bytes, and the coast is wider than the job's in both. The true fluxes differ, so no rule is right for both.
A key could tell them apart only by listing cells, which is what missing values in the file do. The reader uses the nearest flux.

The same holds with the job's own coast if one true zero is implausible, as ice beside water of over 0.5 °C, or a net flux under coastal ice: a file with land there has the same bytes.
0.5.0 read those as data, and the file with land wrongly. The nearest value may then be that of another sea. Missing values on the file's land, with `missing_value = []`, give both files their true reading.

**A second failed attempt.** Land was allowed to affect only the zeros that connect to it, which read the bay of that test correctly. In 700 generated fluxes of sunlight on real coasts, 11 results became better and 37 worse,
because isolated land became a flux of 0.

**Test.** `test_polar_night_of_a_series_stays_in_its_bay` shows what holds.
