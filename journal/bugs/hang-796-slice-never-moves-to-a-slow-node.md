# hang-796: a slice whose workers die never moves to a node with bad links

**Found by** an independent review of the fix of [hang-700](hang-700-fleet-with-bad-links-starts-no-queued-run.md), run by a model.

**Symptom.** The workers of the only compute node with good links kept dying. The run neither moved to an idle node with a delayed link nor failed. 0.5.0 does the same.

**Cause.** That node counted as untried, but `find_slice_owner` fell back only on nodes with a model fault.

**Fix.** It then falls back on the nodes with bad links too.

**Test.** `BadLinksTest.SliceWhoseWorkersDieMovesToANodeWithBadLinks`.
