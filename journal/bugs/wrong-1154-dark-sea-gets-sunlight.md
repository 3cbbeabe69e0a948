# A sea in the polar night gets the sunlight of another

**Found by** an independent test of `land_value` on real coasts, run by a model. 0.5.0 read the file correctly.

**Symptom.** With the job's own coast, 14 of 19 wet cells got 12 W/m² instead of 0.

**Cause.** A zero had to lie no further from the known fluxes than those vary. The few lit cells had almost one value.

**A failed attempt.** That limit was lifted beyond the polar circle, and for cells that vary in a series. This file was then exact, but 58 of 600 regions of real fluxes became worse and 7 better
([wrong-1216](wrong-1216-gaps-become-a-flux-of-zero.md)). It was undone.

**A partial fix.** A file with land in that sea has the same bytes, so neither reading is safe. A cell now has a third verdict, undecided, and a record with such a cell and none that contradicts the value is refused.
This changes no accepted job's bits. For all fluxes, it refused 12 of 600 polar regions of sunlight, of which 9 had been wrong. But it left hourly sunlight without a right key ([wrong-1270](wrong-1270-refusal-leaves-no-right-key.md)), so it now applies only to means of a day or more.

**Cost.** Of 600 regions of real monthly fluxes, 18 are refused; of the 11 with a known truth, 9 had been wrong, and `missing_value = 0` is right for all.

**Open** for instants and shorter means, which include the finder's case: 12 of those 600 polar regions are up to 0.13 K wrong.

**Tests.** `test_dark_sea_gets_no_daily_mean_sunlight_from_a_few_lit_cells`, and an expected failure for instants.
