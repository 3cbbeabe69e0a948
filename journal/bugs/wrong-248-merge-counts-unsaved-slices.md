# A recovery counted the slices beyond `final_saved_count`

**Found by** an independent review of the fixes of recovery, run by a model.

**Symptom.** A run was cancelled with 3 slices while a minority saved 40. The report said 40, and a merge of two clusters that both had the count 3 made it 40.

**Cause.** A merge raised the count to all certificates on the disks, and the report ignored the count.

**Fix.** Each cluster contributes its own final count, or its slices if it has none. A count that only a catalog has also applies. The report shows the count.

**Tests.** `RunMergeTest.SlicesBeyondEveryFinalSavedCountStayUnsaved`, `RunMergeTest.FinalSavedCountInACatalogIsKept`.
