# A merge discarded a failure that disproves bounds

**Found by** an independent test of the core, run by a model.

**Symptom.** A run failed with `error_bound_contradicted` after a backup. After the restore and `--merge`, it was active again with all the failed run's slices, and it and its continuation passed `verify`.

**Cause.** The merge took every cluster's slices, but only the first one's failure.

**Fix.** A disproving failure of the same run in any register, catalog or tombstone fails the merged run, also a cancelled one, and the report names it. If the run is deleted, its tombstone gets the code.
A run that a cluster has completed stays complete, with the finding, as a complete retry does.

**Cost.** Such a run needs a `retry` instead of resuming. A catalog of 0.5.0 has no failure codes, so its failure counts only with a disk that has the record.

**Tests.** `RunMergeTest.OnlyADisprovingFailureOfAnotherClusterEndsTheRun`, `DisproofOutlivesTheUndoneDeletionOfItsRun` and `TombstoneGetsTheDisproofOfAnotherCluster`.
