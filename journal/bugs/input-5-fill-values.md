# input-5: fill values became 0 °C, water became land, and land water

Found by an independent test of the NetCDF connector, run by a model.

| How it showed | Cause | Fix |
|---|---|---|
| A record of zeros applied between days of 20 °C. | The check took the smallest share of zeros, in each file separately. | Each level is compared with the adjacent records and the level above, across files. |
| Half a basin of zeros passed beside one missing value. | Any missing value disabled the check. | Zeros whose neighbours mostly differ by over 5 K are refused. 273.15 K counts as a zero. |
| After `ncpdq`, land was water at 14.9 °C. | A `short` cannot hold the `_FillValue` 1e20, so NCO stored 0. | If the converted value occurs, the refusal names it for `missing_value`. |
| A missing column at 360° became a wall. | The later of two repeated columns won. | The larger longitude wins, and the other column completes it. |
| A hole over 4,000 m became an island. | Up to 15% could be missing anywhere. | Missing columns must lie near shallow water, and an isolated patch must be small. |

## Limits from real data

Levitus and the 2-degree atlas were compared with etopo5, etopo20 and etopo60 on global grids of 2, 1 and 0.25 degrees.
Refusing every patch that touches no land fails: there are up to 8 such islands, of up to 8 square degrees. Every missing column
lay within 2 degrees of a floor above 1,000 m. That limit still refused the island of Buru with etopo60 and etopo120 on
other grids, so it is 1,800 m.

Of 800 jobs on random regions with these files, COADS and five bathymetries, the release accepted 617. All 617 stay accepted,
with the same state after one step.

## Below the surface

The first fix checked only the first level, so a hole below it became a seamount. In the same files, a missing value at the depth d lies
within 2.25 degrees of a floor above 2,401 m for d = 200, 2,401 m for 1,000 and 4,070 m for 2,000, with etopo120. The limit is 2,800 m + 2d.
It refused none of 800 further random regions, of which 375 are valid jobs.

## Adjacent records

An independent test of the NetCDF connector, run by a model, found missing initial values that became land although the file's next record has them.
Only the selected record was read. A point that is missing there, and not 0 or missing in an adjacent record, now needs `allow_missing`.
Cost: up to two more records are read. `test_missing_initial_value_that_an_adjacent_record_has_is_refused` shows it.

## What remains

If no adjacent record has its values, a missing patch still becomes land, up to 15% of the water, if it lies on a shelf and touches the coast or an edge. Values
that are missing from some level down still become the floor within that limit. Two real data sets differ in the same ways.

Cost: a synthetic series that jumps to exactly 0 °C needs `missing_value = []`. `tests/netcdf/test_netcdf_fill_values.py` shows each case.

## Closed

The inference described here is deleted. [Declared inputs](../declared-inputs.md) replace it, and end the remaining forms.
