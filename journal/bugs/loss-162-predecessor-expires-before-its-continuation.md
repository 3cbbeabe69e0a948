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

## Within the gossip delay

The simulator showed the remaining form by withholding the continuation's summary from the predecessor's holders.

**Fix.** Before a queued continuation is acknowledged, the predecessor's register names it, and an expiry needs the catalog to show that each named run no longer waits. The register has at most 16 IDs, so an
ensemble needs 16 decisions. A further member relies on gossip only if all of those end before its own summary has spread.

**Cost.** One more request to the predecessor's holders for each queued continuation. **Test.** `AwaitedRunTest.HoldersThatLackTheContinuationsSummaryKeepItsPredecessor`.
