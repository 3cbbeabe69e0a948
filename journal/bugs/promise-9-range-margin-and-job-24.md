# promise-9: two reports that do not reproduce

**Found by** a review of the journal, made by a model. Both entries describe bugs that were fixed before 8fb0f03.

**A narrow range margin fails in mid-run.** A model that widens its range by `config->tolerance`, as `model.h` requires,
[completes](../model-identity-and-range.md#the-range-margin) with a larger entry in `[tolerances]`. One with a fixed, smaller margin breaks
that contract, and its run fails with an error that names the table. `test_range_margin_covers_a_variable_with_a_larger_tolerance` shows both.

**Job 24 of the mixed night with seed 702 is refused for one missing value.** It is accepted, and its first step solved, on ten grids from
16x16x6 to 200x200x50, 32x32x10 included. The cause was [a tie at the coast](../dated-forcing.md#a-tie-at-the-coast), which
`test_column_midway_between_water_and_land_is_wet_at_every_level` covers.
