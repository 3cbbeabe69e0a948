# A merge forgets that a run has joined its ensemble

**Found by** an independent test of the fix of promise-165, run by a model. It was never released.

**Symptom.** A run that had joined its ensemble after a backup was no member after a restore and `cluster recover --merge`.

**Cause.** The merge took the membership of the first cluster only.

**Fix.** Another cluster's version of the same job adds its membership and settings, by the rule of a repeated submission, unless its ensemble is a different one.

**Test.** `tests/cluster/test_merged_membership.py`.
