# A `DataArray` of dates or durations reaches the model in other units

**Found by** an independent test of the clients, run by a model.

**Symptom.** A variable with `units = "days"` that xarray had decoded reached a model in hours, and a time axis with another origin.

**Cause.** The client cleared the array's `encoding` to drop its packing. That also holds `units` and `calendar`, so xarray chose new ones from the values.

**Fix.** `_select_encoding` keeps the attributes that xarray has moved there, and writes such an array as float64. One without units is refused, since any choice would be a guess.

**Cost.** An array of durations that was computed in Python needs `encoding["units"]`.

**Test.** `python/tests/test_python_arrays.py`.
