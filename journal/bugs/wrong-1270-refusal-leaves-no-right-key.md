# A refusal of hourly sunlight leaves no right key

**Found by** an independent test of the fix of [wrong-1154](wrong-1154-dark-sea-gets-sunlight.md), run by a model. No release had it.

**Symptom.** 12 of 120 Arctic regions with hourly sunlight were refused. Of the two offered keys, `missing_value = 0` was refused too, and `missing_value = []` was 1 to 19 K wrong.

**Cause.** Such a file has both true zeros and land, which only `land_value` describes. The advice also omitted that `missing_value = []` averages a finer file's land into coastal cells.

**Fix.** Only means of a day or more can be undecided, and the message states when each key is right.

**Cost.** wrong-1154 stays open for instants. Daily means still have no right key: [wrong-1280](wrong-1280-daily-sunlight-has-no-right-key.md).

**Test.** `test_land_of_an_instant_polar_flux_needs_no_other_key`.
