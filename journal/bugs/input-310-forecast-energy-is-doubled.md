# The energy of a forecast's longer steps is doubled

**Found by** an independent test of the fixes of NetCDF inputs, run by a model.

**Symptom.** 3-hourly energies that continue 6-hourly gave 200 W/m² for 100, with `time_stamp = "end"`, `period_s = "interval"` and `max_gap_days`.

**Cause.** The fix of input-230 took twice the median spacing for absent records, even at an end of the series.

**Fix.** Three or more records with a longer spacing at an end of a series have two readings, whatever the ratio. A key that takes their length from
the median spacing is refused. Bounds, centred stamps and a calendar `convention` are accepted.

**Rejected.** Dividing each energy by the distance to its previous stamp: that halves the flux if records are really absent.

**Cost.** A series that lacks every second record at one of its ends cannot use `time_stamp = "start"` or `"end"` without bounds. One or two longer
records at an end, or longer ones in the middle, still count as records between gaps, which needs `max_gap_days`.

**Test.** `test_energy_of_longer_forecast_steps_is_not_doubled` in `tests/netcdf/test_input_evidence.py`.
