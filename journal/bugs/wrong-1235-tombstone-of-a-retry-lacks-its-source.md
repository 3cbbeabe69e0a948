# A merge's tombstone of a retry lacks its source

**Found by** an independent test of the attempts at [wrong-1133](wrong-1133-merge-forgets-an-ancestor.md), run by a model.

**Symptom.** The continuation of a deleted retry verified after a merge, although its source was disproved.

**Cause.** The tombstone that the merge added had no `deleted_retry_source_id`.

**Outcome.** It came from the attempts at [wrong-1133](wrong-1133-merge-forgets-an-ancestor.md), which are undone. No test was added for the removed code.
