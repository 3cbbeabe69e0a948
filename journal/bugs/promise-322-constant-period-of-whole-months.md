# Means over 5 days were not continued by 90 days

**Found by** an independent review of the fixes of command models, run by a model. It was never released.

**Symptom.** With `start_date = "2001-01-01"` and `step_multiple = 90`, one slice from 30 June was refused as "too few for the split check". Release 0.5.0 completed it.

**Cause.** Such a `step_multiple` may stand for a quarter, and the check had no evidence against that.

**Fix.** Before it refuses, the check restarts one and two times `step_multiple` after the start, even past the run's end. If the model cannot run that far, it tries the divisors of `step_multiple`. Two exact restarts, one of them inside a month, show a constant period that divides the start.

**Rejected.** Accepting every model that is inexact on the first of a month: one with quarterly means is, too.

**Cost.** Six times `step_multiple` further steps, only for a continuation that was refused.

**Test.** `test_model_with_pentad_means_is_continued_by_90_days_inside_a_month`, `test_model_with_quarterly_means_is_not_continued_inside_a_month`.
