# The mean of one monthly record loses its date

**Found by** an independent test of [input-233's fix](input-233-ncra-initial-state-starts-in-july.md#one-file-or-numbered-files), run by a model. It was never released.

**Symptom.** After `ncwa -a time thetao_201903.nc`, an initial temperature with `monthly-means` and a stamp on the 1st or 15th needed `start_date`.

**Cause.** That fix expected every mean of one file in mid-month, but the mean of one record keeps its stamp.

**Fix.** A stamp on the first, the last or the 14th to 16th day is accepted, and so is a mean of one file whose name has the stamp's year.

See also [input-1214](input-1214-selected-record-loses-its-date.md).

**Cost.** A shifted stamp on such a day is again taken for its month.

**Test.** `test_mean_of_one_monthly_record_keeps_its_date` in `tests/netcdf/test_input_evidence.py`.
