# Keys that no decision reads are accepted

**Found by** an independent test of NetCDF inputs, run by a model.

**Symptom.** `convention`, `time_stamp` and `period_s` on a bathymetry, and `period_s` on a flux in W/m², had no effect.

**Cause.** Only some keys were checked against the input.

**Fix.** These are refused by name. A time key of an undated initial temperature requests `start_date`.

**Rejected.** Refusing time keys on a steady record: one table serves a series and its `time_index`.

**Cost.** Jobs with such keys must drop them.

**Test.** `tests/netcdf/test_declared_inputs.py`.

## Forcing without dates

A time key on a variable without any time coordinate is refused too, since no selection of records could make it useful. The ERA5 conventions stay valid there,
because they also give the period and the sign.

**Test.** `test_time_key_of_a_variable_without_dates_is_refused`.
