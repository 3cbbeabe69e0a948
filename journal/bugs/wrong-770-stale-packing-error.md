# An array that was converted in place keeps its file's packing error

**Found by** an independent test of [input-742's fix](input-742-unpacked-array-loses-its-land.md), run by a model. It was never released.

**Symptom.** After `flux /= 86400`, every value under 211 W/m² matched `missing_value = [0]`, and the run completed with a wrong flux.

**Cause.** An operation in place keeps `encoding`, which the fix trusted.

**Fix.** The stored type applies only if most of the array's distinct values are distinct values of that packing.

**Cost.** The values of an array from an integer variable are sorted once.

**Test.** `test_array_that_is_converted_in_place_has_no_packing_error` in `python/tests/test_python_arrays.py`.
