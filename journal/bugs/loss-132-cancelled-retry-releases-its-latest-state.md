# A retry that was cancelled during its import had released its latest state

**Found by** independent tests of storage, of delivery and of histories, each run by a model.

**Symptom.** The retry had 29 saved and 315 thinned slices. It could not be continued from its last slice, its delivery never ended, and a further retry released each slice that it solved.

**Cause.** A retry starts with its source's `thinned_slice_count`, which was lowered only if the source was deleted.

**Fix.** The version that decides [the final count](loss-131-ended-run-gains-slices.md) also limits the thinning to what that count permits. The repair then recomputes the two latest states. A further retry inherits the lowered count.

**Cost.** Up to `keep_every_slices` solves after such a cancellation. A retry that 0.5.0 has left in this state is not repaired; retry its source again.

**Test.** `RetryThatIsCancelledDuringItsImportKeepsItsLatestOutputs`.
