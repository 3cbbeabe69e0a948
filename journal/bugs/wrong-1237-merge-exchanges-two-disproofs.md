# A merge of three clusters exchanges two verdicts

**Found by** an independent test of the attempts at [wrong-1133](wrong-1133-merge-forgets-an-ancestor.md), run by a model.

**Symptom.** The disproved continuation verified, and the healthy one did not.

**Cause.** Two jobs were left out under one ID, and retries and ancestors chose different replacements.

**Outcome.** The attempts at [wrong-1133](wrong-1133-merge-forgets-an-ancestor.md) are undone, which keeps the healthy run. The lost disproof is a form of that bug.
