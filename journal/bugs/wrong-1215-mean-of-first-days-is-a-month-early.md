# The mean of first days starts a month early

**Found by** an independent test of NetCDF inputs on real files, run by a model.

**Symptom.** The `ncra` of 27 Januaries that are stamped on day 1 started the job on 16 December, as in 0.5.0.

**Cause.** Leap days move the mean of the stamps by some hours, into the previous month.

**Fix.** After such a mean, an only record whose stamp lies after 00:00 of a month's last day needs `start_date` instead of `monthly-means`.

**Cost.** So does a mean that rightly has such a stamp.

**Test.** `test_mean_of_first_days_that_leap_days_have_moved_needs_start_date` in `tests/netcdf/test_input_evidence.py`.
