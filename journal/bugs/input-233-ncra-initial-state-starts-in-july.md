# The `ncra` of four Januaries starts the run in July

**Found by** an independent test of the fixes of NetCDF inputs, run by a model.

**Symptom.** As an initial temperature, it gave 16 July: as record 0 of a climatology without any key, and as an only record with `monthly-means`.

**Cause.** Only a stride in the history made the initial date suspect.

**Fix.** After any NCO mean, the monthly stamps of the whole file must follow the lengths of their months. Without 12 such stamps, `start_date` is
requested after a stride, or if the names of the averaged files repeat in an even number of years. A strided climatology whose stamps are right needs
no key again.

**Rejected.** A key after every `ncra`: the mean of a month's days and that of three Januaries have one reading. Testing a lone stamp: a shifted
February lies exactly in mid-August.

A mean of several files whose names have no four digits may be of any years, and now needs `start_date` too (`test_mean_of_januaries_in_another_month_needs_start_date`).

**Cost.** The mean of one month's days from such files needs that key. An only record from one file, or from numbered files, still takes its stamp's month: that is how the mean of one month is usually made.

**Test.** `test_initial_state_of_ncra_does_not_start_in_july` in `tests/netcdf/test_safe_advice.py`.

## One file, or numbered files

**Fix.** The mean of a month's records lies within 12 hours of its middle, whether they are stamped at their starts, middles or ends. If the history gives no years, `monthly-means` is accepted only for such a
stamp, or for [the usual stamp of one monthly record](input-1150-mean-of-one-record-loses-its-date.md). Any other needs `start_date`. That finds the mean of an even number of Januaries that are stamped on their first day or in their middle.
Test: `test_mean_of_unknown_years_needs_start_date_unless_it_lies_in_mid_month`.

**Cost.** The mean of a part of a month, or of an odd number of years with other stamps, needs `start_date` if no file's name has its year.

**No fix for the accepted stamps.** `ncra -O all.nc input.nc` was run on two records of 2000-01-16 and 2001-01-16, and on 31 records from 2000-07-02 to 2000-08-01, all with the same value.
The two outputs were equal byte for byte. The second is the usual mean of a month, its job states `monthly-means`, and 0.5.0 read it correctly. The refusal that offers that key mentions the other reading.
