# A value that was shifted in place is masked as the default fill value

**Found by** an independent test of [input-742's fix](input-742-unpacked-array-loses-its-land.md), run by a model. It was never released.

**Symptom.** After `flux -= 5`, one value equalled the unpacked default fill value, and was replaced by its neighbour.

**Cause and fix.** As [wrong-770](wrong-770-stale-packing-error.md). A shift by whole steps passes that test, so the mask also needs all values within the stored type's range.
`xarray.concat` of two packed files passed both tests, since it keeps the first one's encoding. Such a value is thus ambiguous, and is now refused until `missing_value` names it or `encoding` has a `_FillValue`.

**Cost.** An array from a packed file that does use the default fill value needs that key, although its file does not.

**Test.** `test_value_that_is_shifted_in_place_is_no_fill_value` and `test_default_fill_value_of_a_packing_needs_a_decision` in `python/tests/test_python_arrays.py`.
