# A held run with a gap in its record blocked removals

**Found by** an independent test of the core, run by a model.

**Symptom.** A run was held while its record had slice 1 but not slice 0. After the loss of slice 1's copies, `cluster remove` of a dead node was refused until the run's release.

**Cause.** The replay of slice 1 needs slice 0. A slice asks for a replay only of a saved predecessor, since an unsaved one runs by itself, but not during a hold.

**Fix.** During a hold, an unsaved slice is computed on demand like a saved one, as after a cancel. It is not saved, so the hold still stops the run's progress.

**Cost.** None. The degraded metrics still omit slices beyond the gap, which no client has seen as saved.

**Test.** `RepairTest.HeldRunRecomputesASliceBeyondAGapInItsRecord`.
