# hang-21: monthly means restart an executable at every step

**Found by.** An independent test of the model connectors, run by a model.

**Symptom.** With `means = "month"`, ten years of `aquifer` take over 60 s instead of 2 s.

**Cause.** The documented default is a mean over every step, and the model interface shows a state only between two calls.

**Fix.** That mean needs every state, so it still needs one call per step. A longer default interval would give released jobs other means, which are wrong for a
daily cycle, and requiring `output.sampling` would refuse them. Such a job now gets a warning that names the key, and the service's own share of each call
is [much smaller](../python-tiles.md#means-over-every-step). An executable behind a plug-in still starts at every step until its job or model chooses an interval.
As a command model, it starts once per slice.

**Test.** `test_default_that_calls_the_solver_at_every_step_gets_a_warning`.

## Why no safe fix exists

The job asks for the mean of the states after every step, and the plug-in's `fine` returns only the state at the end of a call. Suppose that the service makes fewer calls than steps. Then some step's state is never returned.
A second plug-in that differs only in that state answers all those calls equally, but has another mean. So one of the two gets a wrong result: the calls can be fewer only if the mean is another one.

| Option | Why it is unsafe |
|---|---|
| A longer default interval | Jobs of 0.5.0 get other means, which are wrong for a daily cycle. A slow run would become a wrong answer. |
| Choosing the interval from a measured cost of a call | The result would depend on the node's speed. |
| Refusing such a job | It is valid, and completes with the right result. |
| A function of the plug-in that reports each step | The wrapped executable still writes only its last state, and existing plug-ins lack the function. |

The model's author can declare `permits_daily_sampling`, and the job can set `output.sampling`. No code was changed.
