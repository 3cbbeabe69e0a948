# A repeated merge loses the disproof of a deleted retry

**Found by** an independent test of the attempts at [wrong-1133](wrong-1133-merge-forgets-an-ancestor.md), run by a model.

**Symptom.** After the documented deletion of the other job and a second merge, a disproved run came back with its bounds.

**Cause.** The first merge had replaced the source in the retry's tombstone, and nothing restored it.

**Outcome.** It came from the attempts at [wrong-1133](wrong-1133-merge-forgets-an-ancestor.md), which are undone. No test was added for the removed code.
