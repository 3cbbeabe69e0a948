# A merge cuts a chain of deleted retries

**Found by** an independent test of the attempts at [wrong-1133](wrong-1133-merge-forgets-an-ancestor.md), run by a model.

**Symptom.** Both clusters had retried one run, and the original had deleted its two retries, the second of which had failed. After the merge, the disproved run and its continuation verified.

**Cause.** The first retry counted as left out, and its new tombstone had no source.

**Outcome.** It came from the attempts at [wrong-1133](wrong-1133-merge-forgets-an-ancestor.md), which are undone. No test was added for the removed code.
