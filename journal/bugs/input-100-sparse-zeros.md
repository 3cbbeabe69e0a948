# A few undeclared zeros become water at 0 °C

**Found by** an independent test of suspected bugs, run by a model.

**Symptom.** An island of 12 zeros among 1,600 cells of 28 °C was water, without a warning.

**Cause.** Zeros in up to 1% of a level passed, whatever the other values were.

**Fix.** Zeros need `missing_value` if they lie over 5 K outside all other temperatures of their level, or fill a wet cell that far outside the range
of its neighbours.

**Rejected.** Testing cells beside missing values: COADS has true zeros there, in the Sea of Azov and the Arctic.
The distance to the nearest neighbouring value: a true zero between ice at -6 °C and water at 7 °C would need the key.

**Cost.** Zeros in under 1% of water that is itself within 5 K of 0 °C remain data, as do those of fluxes and currents.

**Test.** `test_few_zeros_far_from_their_neighbours_need_a_key` in `tests/netcdf/test_land_values.py`.

## Patches

An island of zeros in water of 4 °C, or in a flux, is now found by the step at its rim, as in [input-11](input-11-constant-on-land.md).

Zeros of a flux at the grid's edge, or in one row, may be the night, and need a step of 70 W/m² per degree of the file's cells, twice that of a sunrise.

A single zero of a flux needs that step with one sign on all sides, and must be 0 in every record. The flux over an island passes through 0 at dawn, so one record of a series is no evidence.

**No fix for these,** because ordinary files have the same bytes:

| Zeros | Equal |
|---|---|
| In water near 0 °C | Rounded polar temperatures |
| In a flux with a smaller step | A sunrise, or a front where a rounded flux changes sign |
| In a flux with missing values | A model's flux under sea ice, whose land is missing |
| In currents | Still water. A current of 0 also means the same as a missing one, except in the mean of a coastal cell. |

**A failed attempt.** The test of a single zero was also applied within the means of a coarser grid. Those do not show the values beside the zero, so it refused the valid fluxes of
`test_truncated_zero_pattern_does_not_stand_for_all_land` and `test_separate_flux_needs_a_key_only_for_zeros_on_the_jobs_land`. Such zeros stay in the means unless they lie on the job's land.

**Test.** `test_island_of_zeros_in_a_flux_needs_a_key`, `test_single_zero_of_a_flux_needs_a_key_unless_the_flux_passes_through_it`, `test_single_zero_of_a_flux_is_compared_across_files_and_grids` and those of input-11.
