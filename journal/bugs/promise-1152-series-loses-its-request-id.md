# A series with `land_value` keeps its result but loses its request ID

**Found by** an independent test of [input-232's fix](input-232-land-value-loses-night-in-bays.md#a-wider-coast-in-a-series), run by a model. It was never released.

**Symptom.** A repeated submission and import of an hourly flux with a wider coast were refused as other content, although the result had the same bits.

**Cause.** The fix made the file's land missing also at night, where it had been stored as 0.

**Fix.** That land stays 0 in a record whose open water confirms the value, as before.

Since [wrong-1153](wrong-1153-later-record-thaws-a-bay.md), the whole fix is undone.

**Test.** `test_land_of_a_series_keeps_its_zeros_in_a_night` in `tests/netcdf/test_land_values.py`.
