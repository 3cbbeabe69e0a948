# A mean of Januaries starts in May or July

**Found by** an independent test of the fixes of NetCDF inputs, run by a model.

**Symptom.** It did so if a year was absent, if the files were joined first, or after `ncra --output=`, although the history named the years. Also,
`ncra t_20190115_1800.nc t_20190115_2100.nc` needed `start_date`.

**Cause.** The fix of input-233 counted the years, only on the line of `ncra`, knew only `-o`, and took hours for years.

**Fix.** A stamp keeps its time of year exactly if the mean of the years is an integer, so that is the test. It also applies to `ncwa`, and to a
concatenation whose output was averaged without a hyperslab. All output options are parsed. Numbers that are all times of day after a full date are no
years.

**Rejected.** The years of any concatenation in the history: a later selection may have kept only one of them.

**Cost.** Another command between the concatenation and the mean still hides the years, as names without years do (input-233).

**Test.** `test_mean_of_januaries_in_another_month_needs_start_date` and `test_mean_in_its_own_month_dates_the_initial_state` in
`tests/netcdf/test_input_evidence.py`.
