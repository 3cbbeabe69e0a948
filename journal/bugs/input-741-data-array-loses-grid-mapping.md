# A rotated grid in a `DataArray` is read as geographic

**Found by** an independent test of the clients, run by a model.

**Symptom.** An array from `open_dataset(..., decode_coords="all")` was accepted with its rotated coordinates, although its file is refused.

**Cause and fix.** That option moves `grid_mapping` into `encoding`, which the client cleared. See [input-740](input-740-data-array-changes-time-units.md).

**Cost.** None.

**Test.** `test_decoded_grid_mapping_is_kept` in `python/tests/test_python_arrays.py`.
