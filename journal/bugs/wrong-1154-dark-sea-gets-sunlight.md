# A sea in the polar night gets the sunlight of another

**Found by** an independent test of `land_value` on real coasts, run by a model. 0.5.0 read the file correctly, and the bug was never released.

**Symptom.** With the job's own coast, 14 of 19 wet cells got 12 W/m² instead of 0.

**Cause.** A zero had to lie no further from the known fluxes than those vary. The few lit cells had almost one value.

**Fix.** That limit does not apply beyond the polar circle, or to a cell that has another value in some record. That of a sunrise's gradient remains.

**Cost.** A file's land in a polar coastal cell is a flux of 0 beside a small uniform flux too, as in input-311.

**Test.** `test_dark_sea_gets_no_sunlight_from_a_few_lit_cells` in `tests/netcdf/test_land_values.py`.
