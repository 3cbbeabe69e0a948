# After a merge, a deleted retry disproves an unrelated job

**Found by** an independent test of the attempts at [wrong-1133](wrong-1133-merge-forgets-an-ancestor.md), run by a model.

**Symptom.** The failed and deleted retry of a failed run disproved the job that the restored cluster had under the same request ID.

**Cause.** A retry that reused no slice leaves no source in its tombstone, so it is found by its default request ID.

**Open,** as a form of [wrong-1136](wrong-1136-merge-applies-another-jobs-failure.md). No fix was attempted for this form.
