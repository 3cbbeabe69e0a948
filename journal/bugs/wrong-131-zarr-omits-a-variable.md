# Zarr omits a variable whose name has a backslash

**Found by** an independent test of delivery, run by a model.

**Cause.** Names were escaped by NetCDF's rules only. Zarr's readers take a backslash for a separator, and an array is a directory with a name of at most 255 bytes.

**Fix.** The one function that escapes names has both formats' rules.

**Rejected.** Escaping only in Zarr: the two forms of a result are documented to be equal.

**Cost.** Such a variable has another name in NetCDF too.

**Test.** `test_zarr_has_a_variable_whose_name_has_a_backslash` in `tests/delivery/test_delivery_progress.py`.
