# A restored backup truncated the result that its original had delivered

**Found by** three independent tests, of delivery, of the operator's tools and of histories, each run by a model.

**Symptom.** A run was unfinished at a backup. The original delivered 20 records as `complete`, and let the run expire. The restored cluster rewrote the data set as 3 records, `partial`.

**Cause.** A writer adopted any version of the metadata after one conflict. That is safe only if a later status never has fewer slices, which a restore breaks. `run.json` was written unconditionally.

**Fix.** One order, `ResultPrefix`, decides every replacement. A Zarr writer first raises the prefix in the claim, and writes no metadata under a higher one. `run.json` is compared and swapped by itself.
A restored run that ends with fewer slices confirms its chunks, finds them covered by the stored `.zmetadata`, and is `delivered`.

**Rejected.** Reading the count from `.zmetadata` alone, as the report proposed. It is written last, so a second cluster could pass that check during the original's update, and then shorten `time` below
the `.zmetadata` that follows. It remains the rule for claims of 0.5.0, which have no prefix. A cluster ID in the claim would have refused every unfinished delivery after a recovery.

**Cost.** One more conditional write per attempt. If a cluster stops for good between raising the prefix and writing `.zmetadata`, and its restored copy then ends between the two counts, that run stays `retrying` with an explicit error.

**Tests.** `RestoredRunLeavesALongerResultUnchanged`, `NoHistoryOfWritersLowersThePrefix`, `test_restored_cluster_keeps_the_complete_files_of_its_original`.
