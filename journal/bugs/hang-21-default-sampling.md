# hang-21: monthly means restart an executable at every step

**Found by.** An independent test of the model connectors, run by a model.

**Symptom.** With `means = "month"`, ten years of `aquifer` take over 60 s instead of 2 s.

**Cause.** The documented default is a mean over every step, and the model interface shows a state only between two calls.

**Fix.** That mean needs every state, so it still needs one call per step. A longer default interval would give released jobs other means, which are wrong for a
daily cycle, and requiring `output.sampling` would refuse them. Such a job now gets a warning that names the key, and the service's own share of each call
is [much smaller](../python-tiles.md#means-over-every-step). An executable behind a plug-in still starts at every step until its job or model chooses an interval.
As a command model, it starts once per slice.

**Test.** `test_default_that_calls_the_solver_at_every_step_gets_a_warning`.
