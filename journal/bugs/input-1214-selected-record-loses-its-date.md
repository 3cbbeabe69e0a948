# A selected monthly record loses its date

**Found by** an independent test of NetCDF inputs on real files, run by a model.

**Symptom.** After `ncwa -a time -d time,2`, a stamp on the 17th or 18th needed `start_date`. This was never released.

**Cause.** The check of [input-233](input-233-ncra-initial-state-starts-in-july.md) ignored the selection.

**Fix.** It no longer applies if the mean, or a command that made its input, selects times.

**Test.** `test_mean_of_one_monthly_record_keeps_its_date` in `tests/netcdf/test_input_evidence.py`.
