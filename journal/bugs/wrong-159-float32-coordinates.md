# Large coordinates are compared as float32

**Found by** an independent test of numerics and of job keys, run by a model.

**Symptom.** At a northing of 5,400,000 m, a continuation could move a grid of 0.05 m by two cells, and a region of 1 m cells had two extra ones.

**Cause.** The digest of the grid rounds to float32, and the limits of a region were widened by its epsilon, here 0.64 m.

**Fix.** Either tolerance is at most a tenth of the coordinate's spacing. A state's description has the end points of any coordinate that float32 does not resolve so far. A stored run's
region is also resolved by the earlier rule, if that gives its stored boxes.

**Test.** `JobConditionsTest.LargeCoordinatesMayDifferOnlyByRounding` and `PlannedRegionTest.LimitsOfLargeCoordinatesSelectNoFurtherCell`.

## Runs of 0.5.0

Such a run has no end points, but the description of a plug-in has its coordinates in double precision. A node derives the end points from that when it reads a predecessor, at the cost of
fetching the description's first arrays. `PredecessorReaderTest.StoredCoordinatesAreComparedInDoublePrecision` shows it.

**What remains.** A restart file of 0.5.0 has only the digest of the float32 values, which is equal for both grids, so no check can tell them apart. A client's local continuation, and that of an
`ocean-heat` run without a description, are compared likewise.
