# A predecessor expires while its continuation is queued

**Found by** an independent test of the queue, run by a model.

**Symptom.** A run with `retention_days` completed and expired while its continuation waited for a position. That failed with `predecessor_deleted`, and could not be retried.

**Cause.** A continuation takes the final state only when the queue starts it, and the expiry ignored continuations.

**Fix.** The catalog counts the active runs that await each predecessor. A holder proposes no expiry of such a run, and looks again every 30 heartbeat intervals.

**Rejected.** Taking the state as soon as the predecessor ends still races with a short retention, and needs a node that can validate the model. A reference in the predecessor's register,
as data sets have, would also cover a continuation that is acknowledged within the gossip delay before the expiry. It costs two more decisions in each such submission, and clients queue a
continuation only while its predecessor is active.

**Cost.** A held continuation keeps its predecessor on disk.

**Test.** `test_expiry_waits_for_a_queued_continuation` in `tests/runs/test_run_selection.py`.
