# The last slice of a cancelled run has `slice.json` before its restart files

**Found by** a recorded history, run by a model.

**Cause.** A slice whose state thinning does not keep was delivered without it. If the run then ended there, the state was added beside the marker.

**Fix.** `count_deliverable_slices` withholds such a slice until it is known whether it is the last. A hold can last for days, so a held run's latest slice is delivered with its state.

**Rejected.** Withdrawing the marker: a store's key has no permission to delete, and a paused writer could restore it.

**Cost.** The outputs of a thinned run lag by one slice, and each hold can leave a further state in the store.

**Test.** `test_last_slice_of_a_cancelled_run_is_described_after_its_state` in `tests/delivery/test_delivery_progress.py`.
