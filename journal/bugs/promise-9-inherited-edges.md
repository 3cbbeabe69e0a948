# promise-9: a continuation refused the boundary file of its first run

**Found by** an independent test of the numerics, run by a model. The file lacked one surface value on an open edge, and neither job had `edges`.

**Cause.** A continuation inherits the open edges as `edges`, and a listed edge must have every surface value.

**Fix.** A column of an open edge that was a wall in the earlier run may stay one. Any other missing value is still refused.

**Test.** `tests/runs/test_continuation_edges.py`.
