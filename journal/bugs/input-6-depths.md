# input-6: depth bounds were ignored, and deep levels passed as the surface

Found by an independent test of the NetCDF connector, run by a model. After `xarray.concat` the heat content was 11% too
small. A level at 1,000 m or 850 hPa, and a first layer from 100 m, passed as the surface.

Bounds of an unexpected shape counted as absent, an axis of length 1 was never read, and only the last layer's bound entered
the check of coverage.

Bounds are now read by their dimensions, and used if they are constant along further ones. Otherwise the refusal names
`levels_m`. The same mistake ignored MOM's `edges` after a selection of levels, `formula_terms` on levels in metres, and a
scalar depth. The input that defines the layers must cover the surface too.

Cost: a file that starts below 30 m needs `levels_m` to define the layers. `tests/netcdf/test_netcdf_positions.py` shows each case.

## Lost bounds

An independent test of the NetCDF connector, run by a model, found a heat content 8.8% too large after xarray dropped the bounds variable of the levels 5, 20 and 65 m.
The layers then ended midway between the levels. A first refusal was withdrawn because it refused the pinned "lost depth bounds" of
`tests/netcdf/test_netcdf_digests.py`. A second test showed that this pin recorded the misread.

A `bounds` or `edges` attribute without its variable now needs `levels_m`, unless the levels are the centres of equal layers. That key
reproduces the pinned digest. Reconstructing centred layers would be a guess, since the levels of many models are not centres.
Accepting standard depths from 0 m was tried: the heat content of Levitus then changed by 1.7%, because its last layer ends at its last level.

Cost: new jobs on such files need the bounds variable or the key, even if their layers did end midway. Continuations of a run keep their layers;
one from a `--raw` file needs the key too.
`test_lost_bounds_of_uneven_layers_need_the_key_levels_m` shows it.

A third test found Levitus refused after any cdo operator, since cdo drops Ferret's edges variable, and the advice to keep it could not be followed.
Levels from 0 m are now accepted if the last used layer is the same whether it is extrapolated or ends midway to the next level. The message names
remedies that work after cdo, and says to remove `max_depth_m`, which excludes `levels_m`.
`test_lost_edges_of_standard_depths_need_levels_m_for_an_unknown_last_layer` shows both. A result with the levels 5, 20, 50 and 100 m and without its
`depth_bounds` stays refused: those levels are also the centres of layers that end at 10, 30, 70 and 130 m.

## What remains

The centres of equal layers stay accepted, because centred and midway layers agree there. A file whose lost bounds were neither, such as one with a
shortened last layer, is still misread. `tests/known_issues/test_netcdf_input.py` shows that.

Refusing every file that lacks its named bounds was tried in a review, run by a model. That refuses the misread file, but also equal layers such as 5, 15 and 25 m,
which are read correctly and have the same metadata. Four cases of `test_lost_bounds_of_uneven_layers_need_the_key_levels_m` failed, so the change was not applied.

## Closed

The inference described here is deleted. [Declared inputs](../declared-inputs.md) replace it, and end the remaining forms.
