# input-3: tripolar and rotated grids were read as regular ones

Found by an independent test of the NetCDF connector, run by a model. MOM's values from 71° N applied at 82° N,
a rotated North Sea lay on the equator, and an absent tile was interpolated, 10 K off.

Axes in degrees ended the search for two-dimensional coordinates, nothing read `grid_mapping`, and only the outer
edges of an axis were checked.

`check_horizontal_positions` now compares the two-dimensional positions with the axes at every point that is read, so the regular
part of a tripolar grid stays valid. Without them it reads `grid_mapping` and MOM's marks of nominal axes.
`find_axis_gaps` finds absent bands; a target point in one is refused, and a point beside one takes no value from its far side.

A limit relative to the median spacing was rejected, because it refuses a grid with a refined band. One absent column is
still interpolated.

Cost: the positions are read once for each batch of records. A regular MOM grid north of 65° N needs `geolat` in its file.
`tests/netcdf/test_netcdf_positions.py` shows each case.

An independent test of this fix, run by a model, found a regression: `cdo remapnn` remaps undeclared `geolon` and `geolat` as data, and its
regular grid was refused as curvilinear. After a remapping they may now differ by 1.5°. Ignoring them was rejected, because they reveal a
tripolar grid that cdo remapped by its nominal axes. A source coarser than 3°, or a lost history, still needs them removed.
