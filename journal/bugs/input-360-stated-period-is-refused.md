# Three records between gaps are refused although `period_s` states their length

**Found by** an independent test of the fixes of NetCDF inputs, run by a model. It was a regression of input-310's fix.

**Cause.** The check for longer records at the end of a series ignored that a `period_s` below a day is the length of every record.

**Fix.** The check and the placement of a record share `has_stated_length`.

**Test.** `test_stated_period_applies_to_last_records_between_gaps` in `tests/netcdf/test_input_evidence.py`.
