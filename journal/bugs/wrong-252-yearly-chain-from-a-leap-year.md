# A yearly chain from a leap year had wrong monthly means

**Found by** an independent review of the fixes of command models, run by a model.

**Symptom.** Continuations of one slice of 365 days from 2000-01-01 completed, and each December's mean covered one day.

**Cause.** A start inside a month was refused only if `step_multiple` steps after `start_date` ended on the first of one.

**Fix.** Unless a restart inside a month has been compared, such a continuation is repeated with a restart on the next first of a month. If that is exact, it is repeated with one inside a month,
at a multiple of the greatest common divisor of that step and the start. A constant period that ends at the start and the first restart ends there too, so a difference shows a calendar period, and refuses the start.

**Rejected.** Refusing every short continuation from inside a month: it would refuse 30-day and 5-day means.

**Cost.** Two more passes over the compared steps, and the repeated launches that a difference needs, only for such continuations. Without `start_date`, or with periods longer than a month, a short continuation still trusts `step_multiple` (wrong-46).

**Test.** `test_continuation_inside_a_month_is_refused_only_with_monthly_means`.
