# A frozen fjord gets the temperature of another sea

**Found by** an independent test of `land_value`, run by a model. 0.5.0 read the file correctly.

**Symptom.** With the job's own coast, a fjord at 0 °C was restored to the 6 °C of a sea beyond the land.

**Cause.** A zero with no other value beside it counted as implausible.

**A failed attempt.** Such a cell counted as plausible if it connected to a plausible one, the limit was raised to 2 K, and a separate sea of zeros was refused beyond 35° of latitude. On 44 real coasts with generated ice, the 21 accepted jobs
were exact, of which 17 had been wrong, but 23 were refused. In 500 regions of real temperatures, 20 became worse and none better ([wrong-1211](wrong-1211-cold-land-is-water-again.md)), and 22 were refused. All of it was undone.

**Open.** The connection alone was not measured on those regions, and may be safe.

**Test.** `test_frozen_fjord_stays_frozen_beside_a_warm_sea` shows it.
