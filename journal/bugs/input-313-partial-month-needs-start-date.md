# A partial month makes monthly means need `start_date`

**Found by** an independent test of the fixes of NetCDF inputs, run by a model.

**Symptom.** Monthly means by `ncra` of daily files were refused as an initial temperature if any month of the file was partial.

**Cause.** The fix of input-233 took one displaced stamp for a shift of all by half a year.

**Fix.** If the stamps lie in consecutive months, a sixth of them may be displaced, unless they fit as well after a shift by half a year.
Two stamps within 3 days show that some months were shifted.

**Rejected.** Outliers without the sequence: a climatology in which only January has an even number of years would start in July. Outliers without
the comparison: leap days let up to 10 of 12 shifted stamps fit.

**Cost.** A file with more partial months, or with both a partial and an absent month, still needs `start_date`.

**Test.** `test_partial_months_keep_the_initial_date` and `test_shifted_months_do_not_count_as_partial` in `tests/netcdf/test_input_evidence.py`.
