# A regional mean of two Januaries starts the job in July

**Found by** an independent test of the fixes of NetCDF inputs, run by a model.

**Cause.** Any hyperslab hid the years of the joined files, by a second rule for selections of times. A year was also removed from the middle of other numbers, such as 2001 from 20200101.

**Fix.** The rule of [input-361](input-361-renamed-dimension-needs-start-date.md) applies, and the files are followed through every command that selects no times. A year must start a number.
The request for a key now also says that an NCO mean may lie in another month.

**Test.** `test_mean_of_two_januaries_does_not_start_in_july` in `tests/netcdf/test_input_evidence.py`.
