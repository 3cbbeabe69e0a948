# input-6: depth bounds were ignored, and deep levels passed as the surface

Found by an independent test of the NetCDF connector, run by a model. After `xarray.concat` the heat content was 11% too
small. A level at 1,000 m or 850 hPa, and a first layer from 100 m, passed as the surface.

Bounds of an unexpected shape counted as absent, an axis of length 1 was never read, and only the last layer's bound entered
the check of coverage.

Bounds are now read by their dimensions, and used if they are constant along further ones. Otherwise the refusal names
`levels_m`. The same mistake ignored MOM's `edges` after a selection of levels, `formula_terms` on levels in metres, and a
scalar depth. The input that defines the layers must cover the surface too.

Refusing a `bounds` attribute whose variable is absent was rejected: xarray leaves one whenever a variable is selected, and
such a file has no bounds to use.

Cost: a file that starts below 30 m needs `levels_m` to define the layers. `tests/test_netcdf_positions.py` shows each case.

## What remains

An independent test of the NetCDF connector, run by a model, found a heat content that changed by 2% after a tool dropped the bounds variable. Uneven layers then end midway
between their levels, as in any file without bounds.

A refusal was tried for a `bounds` attribute without its variable, if the levels can be the centres of other adjoining layers. It refused
"lost depth bounds" of `tests/test_netcdf_digests.py`, which stands for every variable that xarray selects from such a file: existing jobs on these would need
`levels_m`, which gives the same layers as now. Reconstructing centred layers would change their arrays, and be a guess, since the levels of many models are not
centres. `tests/known_issues/test_netcdf_input.py` shows the bug.
