# Snapshots with a repeated record coordinate were refused

**Found by** an independent review of the fixes of command models, run by a model.

**Symptom.** A correct model whose snapshots each had `time = 0` with their own `units`, or particle IDs as records, failed the split check. Release 0.5.0 completed.

**Cause.** The fix of wrong-141 paired the records of all files of a kind by the value of their coordinate.

**Fix.** If the files of all names of a kind begin with one value, the coordinate does not tell their time, and only files of one name are paired.

**Rejected.** Adding `units` to the key: it covers neither particles nor an unwritten coordinate.

**Cost.** A coordinate that is no time, but begins with different values in different files, is still taken for one.

**Test.** `OutputComparisonTest.PairsByNameIfEveryFileBeginsWithOneCoordinate`.
