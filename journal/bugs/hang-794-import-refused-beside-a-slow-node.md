# hang-794: an import is refused beside a node with bad links that has the space

**Found by** an independent review of the fix of [hang-701](hang-701-no-copy-on-a-node-with-bad-links.md), run by a model.

**Symptom.** On that bug's cluster, `input import` of 20 MB failed with "does not fit in two failure domains".

**Cause.** `choose_copy_nodes` never chose a node with bad links.

**Fix.** It adds one if other nodes have failed, and the rest are in one failure domain.

**Test.** `PartCopierTest.NodeWithBadLinksIsTheLastResortForARequiredCopy`.
