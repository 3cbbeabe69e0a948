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

## Restart files of 0.5.0, local solves and `ocean-heat`

These have only the digest of the float32 values, which is equal for both grids. Equal files, keys and inputs of the model are the only other evidence of an equal grid. If one differs, the client sets
`requires_coordinate_ranges`, and `consume_job_conditions` refuses a model with a coordinate that float32 does not resolve, unless the job has `unverified = true`. The client has always refused
other grid inputs for `ocean-heat`. A node now treats other `longitude` or `latitude` inputs of an HTTP job as such a change.

**Cost.** A valid continuation of that kind needs the key once; the new run has end points. Coordinates that float32 resolves, such as a longitude with cells above 25 m, are not affected.

**Tests.** `tests/upgrade/test_stored_restart.py` and `PredecessorTest.BuiltInModelKeepsCoordinatesThatWereStoredAsFloat32`.
