# A continuation from inside a month passed if its own restarts were aligned

**Found by** an independent review of the fixes of command models, run by a model.

**Symptom.** Slices of 61 days from 1980-01-31 completed with a January mean of 8.5 instead of 10.

**Cause.** Two exact restarts counted as evidence for the start, although both began a month and the start did not.

**Fix.** `check_start_date` now follows every acceptance of a start, with the restarts of wrong-252.

**Cost.** See wrong-252.

**Test.** `test_continuation_inside_a_month_is_refused_only_with_monthly_means`.
