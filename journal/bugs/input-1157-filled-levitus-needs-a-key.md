# Levitus with filled land needs a key

**Found by** an independent test of [input-11's fix](input-11-constant-on-land.md), run by a model. It was never released.

**Symptom.** After `cdo setmisstonn`, 5 of 250 regions were refused, such as for a plateau of 8.8 °C beside the deep Red Sea.

**Cause.** A plateau of any temperature counted as a fill value, and a fill from the nearest water makes such plateaus.

**Fix.** The limit of 5 °C applies again.

**Cost.** Land of 5 °C or more stays in input-11. A colder plateau of such a fill still needs `missing_value = []`, as in the Sea of Japan, which 0.5.0 ran without it.

**Test.** The case `nearest_fill` of `test_patch_that_may_be_water_is_data` in `tests/netcdf/test_land_values.py`.
