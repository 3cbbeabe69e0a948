# A run's status needs the record of an incomplete ancestor

**Found by** an independent review of the last fixes, run by a model.

**Symptom.** With 9 of 20 nodes down, the complete continuation of a cancelled run had 10 of its 16 holders, but `status` got 503 for its predecessor.

**Cause.** Since [wrong-431](wrong-431-failed-retry-leaves-source-certified.md), a continuation records a cancelled or failed predecessor too, and `AncestorReader` fails if it cannot read one. Up to 16 nodes, all records have the same holders.

**Fix.** An outcome is final, and every storage node has it in its catalog, now with the code of a disproving failure. If an ancestor's record is unavailable, `RetryIndex::find_disproof` follows its
predecessors, retry sources and ended retries there. The request succeeds if all have ended without such a failure. That covers the chains of 0.5.0 too.

If the catalog has a failure that disproves the continued slice's bound, the request gets its code, also if another ancestor is undecided. The holder of a run that failed under 0.5.0 adds the code
to its summary, once. On 20 nodes with 8 down, the continuation of a contradicted run had `bounds_disproved_by`, whether this release or 0.5.0 had failed that run.

**Cost.** The request first waits for each record's refusal. A failed run's summary has one more field.

**Tests.** `RetryIndexTest`, `DisproofInTheCatalogOverridesAnUndecidedAncestor`, `StoredFailureLacksItsCodeUntilItsUpdate` and `tests/runs/test_unavailable_ancestor.py`.

## What remains

The ancestor is active in the catalog. In one history its silent holders are down. In another they are cut off, have failed it with `nondeterministic_model`, and have told a client so.
The other nodes receive the same messages in both, so any bound that they report is a disproved one in the second. Reporting none would look like a disproof in the first. They answer 503.

They also do if the unavailable ancestor has ended, but itself continues an active run, or has a positive bound and continues a run with `error_bound_contradicted` whose disproof the requested run's own list does not show.
Only the unavailable record says which bound that ancestor inherited, and whether it listed its own ancestors. Adding either to the summary would change a stored format.
An ancestor whose release stored no index entry is undecided too.

`tests/known_issues/test_unavailable_predecessor.py` is expected to fail.
