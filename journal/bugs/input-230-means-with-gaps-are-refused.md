# Means that lack every second record are refused

**Found by** an independent test of the fixes of NetCDF inputs, run by a model.

**Symptom.** Daily or monthly means with four such gaps were refused with their true keys, and so was an hourly flux with one record between two
absent days.

**Cause.** The fix of input-124 took any three records with a longer spacing for longer means.

**Fix.** Records count as longer only on evidence: a longer calendar period, other `cell_methods`, or a longer spacing at an end of the
series (see input-310). The last has two readings, so a calendar `convention` is accepted for it.

**Cost.** Weekly means in the middle of a daily series, with the same `cell_methods`, are read as days between gaps, which needs `max_gap_days`.

**Test.** `test_records_between_gaps_keep_their_length` in `tests/netcdf/test_safe_advice.py`.

## Energies

With `period_s = "interval"`, such a weekly sum was divided by one day. `check_interval_gaps` now refuses that key for stamps at the start or end beside a gap, and asks for a number or for bounds.
A series of equal sums with gaps thus needs its period as a number. Longer means are still dated as short ones. Test: `test_energy_beside_a_gap_needs_its_period_or_bounds`.

## A file of longer records

**Fix.** If all records of one file are far and equally spaced, they may be longer, as at the end of a series. `time_stamp = "start"` or `"end"` is then refused, and a calendar `convention` accepted.
Test: `test_file_of_weekly_means_is_not_read_as_days_between_gaps`.

**Cost.** A file of which gaps have left only equally spaced records needs that `convention`, or bounds.

**No fix within one file, or with one record per file.** Write daily means that are stamped at their ends, for the days 0 to 19, 26, 33 and 40 to 59. Then write the same values, but let those of
days 26, 33 and 40 be weekly means. Neither file has bounds, so the bytes are equal, and the centres differ by 3 days. The first record after any gap has these two readings, so a refusal would meet every
series with a gap and such stamps, which 0.5.0 read correctly. The job has also declared the gap by `max_gap_days`, and for daily stamps at the end no further key states a length.
