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
