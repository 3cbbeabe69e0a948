# promise-36: a queued run with full holders had no `stall_cause`

**Found by** an independent test of recorded histories, run by a model.

**Symptom.** Three of five holders became full while a continuation was queued. It stayed queued after its predecessor had completed,
and its status gave no cause.

**Cause.** The start stores the initial state on a majority of the holders, and silently retried a failure of that step.

**Fix.** If the holders lack space, the starting node declines the start with the error that a submission would get. The run starts
once space is free.

**Cost.** Each attempt is gossiped and logged, as after any other declined start.

**Test.** `test_queued_run_with_full_holders_has_stall_cause`.

An independent test of this fix, run by a model, found that the cause stayed after the start, until the first slice was saved. A failed start now has its own
field, `start_failure`, which is reported only while the run is queued.
