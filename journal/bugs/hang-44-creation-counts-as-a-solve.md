# The creation of a model counts toward the solve timeout

**Found by** an independent test of the repetition in a new worker, run by a model.

**Symptom.** A model had a start of 4 s, solves of milliseconds and a failing coarse solver. With `solve_timeout_s = 2`, 9 of 9 runs ended with `worker_failure`,
against 4 of 9 before failed solves were repeated in a new worker. That repetition stays, since it prevents wrong results.

**Cause.** `TaskRunner::dispatch_task` starts the timeout before the worker has created its model.

**Open.** The creation needs its own timeout. That was not attempted.

**Test.** The expected failure is `tests/known_issues/test_slow_creation.py`.

**Ended** by bundles, [the host process and declared failures](../model-host.md), which replace the fixes and tests above.
