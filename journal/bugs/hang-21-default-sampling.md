# hang-21: monthly means restart an executable at every step

**Found by.** An independent test of the model connectors, run by a model.

**Symptom.** With `means = "month"`, ten years of `aquifer` take over 60 s instead of 2 s.

**Cause.** The documented default is a mean over every step, and the model interface shows a state only between two calls.

**Open.** That mean needs every state, so it needs one call per step. A longer default interval would give released jobs other means, which are wrong for a
daily cycle. Requiring `output.sampling` would refuse them. A job avoids the cost with that key, and a model with `permits_daily_sampling`.

**Test.** `test_monthly_means_do_not_call_solver_at_every_step` in `tests/known_issues/`.
