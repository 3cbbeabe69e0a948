# Large coordinates are compared as float32

**Found by** an independent test of numerics and of job keys, run by a model.

**Symptom.** At a northing of 5,400,000 m, a continuation could move a grid of 0.05 m by two cells, and a region of 1 m cells had two extra ones.

**Cause.** The digest of the grid rounds to float32, and the limits of a region were widened by its epsilon, here 0.64 m.

**Fix.** Either tolerance is at most a tenth of the coordinate's spacing. A state's description has the end points of any coordinate that float32 does not resolve so far. A stored run's
region is also resolved by the earlier rule, if that gives its stored boxes.

**Cost.** The continuation of a run of 0.5.0, which has no end points, is still compared as float32.

**Test.** `JobConditionsTest.LargeCoordinatesMayDifferOnlyByRounding` and `PlannedRegionTest.LimitsOfLargeCoordinatesSelectNoFurtherCell`.
