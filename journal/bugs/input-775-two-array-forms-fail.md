# Two forms of `DataArray` fail

**Found by** an independent test of [input-740's fix](input-740-data-array-changes-time-units.md), run by a model. It was never released.

**Symptom.** Numbers with `dtype=object` were refused, and `grid_mapping` in both `attrs` and `encoding` raised `ValueError`.

**Cause and fix.** The fix took all objects for dates, and kept each key of the encoding. It now looks at the elements, and an attribute overrides the encoding.

**Cost.** None.

**Tests.** `python/tests/test_python_arrays.py`.
