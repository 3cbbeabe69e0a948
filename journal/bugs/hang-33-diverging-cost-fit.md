# hang-33: a diverging cost fit aborted a gang's coordinator

**Found by** one of 12,000 seeds of `parareal-simulate`.

**Symptom.** A gang with very slow and changing members failed a check in `compute_tile_layout`: `speed=-nan`.

**Cause.** The iterative fit of speeds and costs to strongly contradictory busy times left the range of finite, positive numbers.

**Fix.** A hypothesis whose fit diverges returns to the declared costs and initial speeds, until its next fit.

**Cost.** None. A layout affects no result.

**Test.** `TileBalancerTest.ContradictoryTimesOfChangingMembersGiveValidLayouts`.
