# A merge separates a failed retry from its deleted source

**Found by** an independent test of the attempts at [wrong-1133](wrong-1133-merge-forgets-an-ancestor.md), run by a model.

**Symptom.** Both clusters had submitted and deleted one job. A continuation that its retry had disproved verified after the merge.

**Cause.** The continuation's ancestor got a new ID, while the retry kept the old one.

**Outcome.** It came from the attempts at [wrong-1133](wrong-1133-merge-forgets-an-ancestor.md), which are undone. No test was added for the removed code.
