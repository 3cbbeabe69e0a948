# Records are misdated

**Found by** an independent test of NetCDF inputs, run by a model.

**Symptom.** Start-stamped means on a `modulo` axis were up to 45 days early, lead months became calendar months, daily stamps 9 hours after stale
bounds passed, and a `360_day` start date lay 2 days from its own forcing.

**Cause.** `modulo` also selected the stamp, any axis in months was one of month numbers, a stamp could lie half an interval outside its bounds, and a
start date kept its day while records kept their position in the month.

**Fix.** Stamps at the limits of a cycle's intervals need a key. Lead times are never times of year. A stamp may lie 5% of its interval outside. A job whose `360_day` start date misses its `360_day` forcing must set `start_date`.

**Rejected.** A key for every cyclic axis, which centred climatologies do not need. Converting every `360_day` start date, which changes jobs without such forcing.

**Cost.** The start date is not compared with forcing that another data set holds. A `month` axis with a scalar `year` still repeats.

**Test.** `tests/netcdf/test_declared_inputs.py`.

## The last two forms

Times of year with a scalar coordinate `year` need `repeat`. The comparison of a `360_day` start date moved from the reader, which sees one import, to the place that
combines all inputs; each input's report has what it needs. Data sets of 0.5.0 lack that (input-121).

**Rejected.** Dating such months with their year: 0.5.0 repeated them, so some jobs would silently get other forcing or lose their coverage.

**Test.** `test_months_of_one_year_repeat_only_with_a_key` and `test_initial_state_of_360_days_is_compared_with_a_data_set`.
