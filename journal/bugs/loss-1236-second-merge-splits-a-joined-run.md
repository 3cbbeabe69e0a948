# A second merge drops the slices of a run that the first joined

**Found by** an independent test of the attempts at [wrong-1133](wrong-1133-merge-forgets-an-ancestor.md), run by a model.

**Symptom.** The second merge reported `has_other_job`, and kept 4 of 20 slices.

**Cause.** The first merge had given an ancestor an ID that the comparison of jobs did not know.

**Outcome.** It came from the attempts at [wrong-1133](wrong-1133-merge-forgets-an-ancestor.md), which are undone. No test was added for the removed code.
