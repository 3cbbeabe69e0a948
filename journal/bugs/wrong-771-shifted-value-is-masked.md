# A value that was shifted in place is masked as the default fill value

**Found by** an independent test of [input-742's fix](input-742-unpacked-array-loses-its-land.md), run by a model. It was never released.

**Symptom.** After `flux -= 5`, one value equalled the unpacked default fill value, and was replaced by its neighbour.

**Cause and fix.** As [wrong-770](wrong-770-stale-packing-error.md). A shift by whole steps passes that test, so the mask also needs all values within the stored type's range.
An array that passes both is read like the file that `to_netcdf` writes for it.

**Cost.** None.

**Test.** `test_value_that_is_shifted_in_place_is_no_fill_value` in `python/tests/test_python_arrays.py`.
