# A sea in the polar night gets the sunlight of another

**Found by** an independent test of `land_value` on real coasts, run by a model. 0.5.0 read the file correctly.

**Symptom.** With the job's own coast, 14 of 19 wet cells got 12 W/m² instead of 0.

**Cause.** A zero had to lie no further from the known fluxes than those vary. The few lit cells had almost one value.

**A failed attempt.** That limit was lifted beyond the polar circle, and for cells that vary in a series. This file was then exact, but 58 of 600 regions of real fluxes became worse and 7 better
([wrong-1216](wrong-1216-gaps-become-a-flux-of-zero.md)). It was undone.

**Fix.** A file with land in that sea has the same bytes, so neither reading is safe. A cell now has a third verdict, undecided, and a record with such a cell and none that contradicts the value is refused with both keys.
This changes no accepted job's bits.

**Cost.** Of 600 polar regions of sunlight, 12 are refused, of which 9 had been wrong. Of 600 regions of real fluxes, up to 18 are; of the 11 with a known truth, 9 had been wrong.

**Remains.** In 2 of the 600 polar regions a cell seems to contradict its zero, and the result is up to 0.01 K wrong. That is input-232.

**Test.** `test_dark_sea_gets_no_sunlight_from_a_few_lit_cells`.
