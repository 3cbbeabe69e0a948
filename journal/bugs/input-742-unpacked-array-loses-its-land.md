# A `DataArray` from a packed file loses its land

**Found by** an independent test of the clients, run by a model.

**Symptom.** With `missing_value = [0]`, a packed file had 160 water cells, and its array 240. The check for zeros missed them too, and a default fill value became data.

**Cause.** The client writes the unpacked values. A packed 0 is then 0.00011, which the reader compared exactly. xarray masks no default fill value, and its own `_FillValue` kept the reader from doing so.

**Fix.** `_apply_stored_type` masks the default fill value of a float type, asks for a key for that of an integer type ([wrong-771](wrong-771-shifted-value-is-masked.md)), and passes the packing's error in the attribute `parareal_packing_error`.

**Rejected.** Packing the array again would round changed values, and would change the bits of every array that xarray unpacks as float32.

**Cost.** None. An array whose `encoding` xarray has dropped, as after arithmetic, is read like the file that `to_netcdf` writes for it.

**Test.** `test_unpacked_array_has_the_land_of_its_file` in `python/tests/test_python_arrays.py`.
