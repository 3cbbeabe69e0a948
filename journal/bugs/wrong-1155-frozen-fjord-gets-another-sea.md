# A frozen fjord gets the temperature of another sea

**Found by** an independent test of `land_value`, run by a model. 0.5.0 read the file correctly, and the bug was never released.

**Symptom.** With the job's own coast, a fjord at 0 °C was restored to the 6 °C of a sea beyond the land.

**Cause.** A zero with no other value beside it counted as implausible.

**Fix.** Such a cell of a surface temperature is plausible if it connects to a plausible or confirmed one. It may lie 2 K from those beside it, as in open water. A sea that has only zeros and may be frozen is refused, with the keys that decide.

**Cost.** Land that lies only beside water of up to 2 °C is 0 °C, as in 0.5.0. A file with land in a separate sea of the job beyond 35° of latitude needs `missing_value`. The forms that remain are those of [input-232](input-232-land-value-loses-night-in-bays.md).

**Test.** `test_frozen_fjord_stays_frozen_beside_a_warm_sea`, `test_ice_beside_water_of_one_degree_is_data` and `test_separate_sea_of_zeros_needs_a_key_where_it_may_be_frozen` in `tests/netcdf/test_land_values.py`.
