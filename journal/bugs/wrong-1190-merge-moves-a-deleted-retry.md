# A merge moves a deleted retry's disproof to another job

**Found by** an independent test of the fix of [wrong-1133](wrong-1133-merge-forgets-an-ancestor.md), run by a model.

**Symptom.** The continuation of a job that was left out verified again, although that job's deleted retry had disproved it. The job that kept the ID lost its bounds.

**Cause.** The retry's tombstone still named that ID, and its default request ID implied it.

**Outcome.** The attempts at [wrong-1133](wrong-1133-merge-forgets-an-ancestor.md) are undone. What remains of both halves is listed as wrong-1133 and wrong-1136.
