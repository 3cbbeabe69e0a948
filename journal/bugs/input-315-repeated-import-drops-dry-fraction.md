# A repeated import drops `max_dry_fraction`

**Found by** an independent test of the fixes of NetCDF inputs, run by a model.

**Symptom.** The import succeeded, but jobs were still refused with the first value.

**Cause.** An import of equal inputs keeps the stored report, which since input-234 holds that key.

**Fix.** It is refused like an import of other inputs, with the stored value. Data sets of 0.5.0 have no value to compare, so their repair is not
affected.

**Rejected.** Replacing the report: a complete data set's content is immutable.

**Cost.** Another value needs another name or a deletion. Equal parts are stored once.

**Test.** `test_repeated_import_refuses_another_max_dry_fraction` in `tests/netcdf/test_input_evidence.py`.
