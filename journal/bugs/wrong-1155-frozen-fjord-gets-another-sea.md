# A frozen fjord gets the temperature of another sea

**Found by** an independent test of `land_value`, run by a model. 0.5.0 read the file correctly.

**Symptom.** With the job's own coast, a fjord at 0 °C was restored to the 6 °C of a sea beyond the land.

**Cause.** A zero with no other value beside it counted as implausible.

**A failed attempt.** Such a cell counted as plausible if it connected to a plausible one, the limit was raised to 2 K, and a separate sea of zeros was refused beyond 35° of latitude. On 44 real coasts with generated ice, the 21 accepted jobs
were exact, of which 17 had been wrong, but 23 were refused. In 500 regions of real temperatures, 20 became worse and none better ([wrong-1211](wrong-1211-cold-land-is-water-again.md)), and 22 were refused. All of it was undone.

**Fix.** Beyond 35° of latitude such a cell is undecided, and its record is refused unless another cell contradicts the value, as in wrong-1154's fix. Reading it as data would
be wrong for a sea that the file lacks, such as the Caspian.

**Cost.** Of the 44 generated series, which 0.5.0 read correctly, 42 now need `missing_value = []`; 39 of them had been wrong. Of the 500 real regions, an independent test counted 22 more refusals; of the 15 with a known truth, 7 had been wrong.
It also found that the earlier sweep's reference had zeros on land in its files with ice (promise-1272), so the attempt's figures above may be off.

**Test.** `test_fjord_of_zeros_is_land_only_where_it_cannot_freeze`.
