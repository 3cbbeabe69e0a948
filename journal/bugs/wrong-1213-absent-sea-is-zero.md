# A sea that the file lacks is 0 °C

**Found by** an independent test of NetCDF inputs on real files, run by a model.

**Symptom.** With `land_value = 0`, the Black Sea, which Levitus lacks, was restored to 0 °C, as in 0.5.0.

**Cause.** Open water confirms a zero, and a separate sea has no neighbour that contradicts it.

**Fix.** A confirmed zero over 5 K from all other temperatures of its record is refused, with the keys that decide.

**Remains.** With colder water elsewhere in the region, the sea may be frozen, and stays 0 °C. That is listed under input-120.

**Test.** `test_sea_that_a_warm_file_lacks_needs_missing_value` in `tests/netcdf/test_land_values.py`.
