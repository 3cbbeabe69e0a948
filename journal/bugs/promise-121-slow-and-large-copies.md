# A part is never repaired over a slow link, and large copies wait for recomputations

**Found by** independent tests of records and of storage, run by models.

**Symptom.** A node with a new disk received a part of 125 MiB in over 10 s, removed it, and repeated that without end. After the loss of two nodes, states of 33 MiB with one copy
left got no second one while others awaited their recomputation.

**Cause.** The repair of a data set gave up after one call, so the part arrived without a pin. The queue of large transfers gave its two slots to requests that wait for a solve, and
a solver's progress reply counted as a refusal.

**Fix.** The repair of a data set accepts progress replies, and repeats its request. A request without a live source takes no transfer slot, and a solver is not asked for progress replies.

**Unchanged.** An import still gets an error after 10 s, since its client repeats the request while the blob is present.

**Tests.** `DataSetTest.PartsAreRepairedOverALinkOnWhichEachTransferOutlastsACall`, `CopyQueueTest`.

**Small states.** The repair of a state of up to 32 MiB still timed out on a slow link, and went on to further nodes, which each received it. After its first timeout, it now accepts progress replies too.
Accepting them from the start was rejected, since that queues every repair behind eight transfers. `RepairTest.SmallStateIsSentOnceOverALinkOnWhichItOutlastsManyCalls` shows it.
