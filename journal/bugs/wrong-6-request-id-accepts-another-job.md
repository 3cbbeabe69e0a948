# A request ID accepted a job with another bound or state

**Found by** independent tests of the run record, the history, the clients and the numerics, run by models. A job corrected
to `inherited_error_bound = 0.5` got the earlier run, with a bound of 0. A perturbed member got the unperturbed run that
was still queued under its request ID.

**Cause.** `is_same_job` ignored the bound because the cluster may raise it, and ignored the initial state while either
job awaited its predecessor.

**Fix.** The submission carries the predecessor's bound, and the two jobs must be equal after both are raised to it.
Without a predecessor they must be equal as given. The node marks a job whose state is not its predecessor's final one,
and such a job never equals a queued one. Jobs with different predecessors differ too.

**Limit.** After the predecessor's deletion its bound is unknown, so a smaller bound is accepted. The run then reports the
larger one.

**Cost.** One flag per stored job.

**Test.** `tests/runs/test_request_ids.py`.
