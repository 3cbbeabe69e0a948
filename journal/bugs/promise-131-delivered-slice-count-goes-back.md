# `delivery.slice_count` goes back after a kill

**Found by** every recorded history with faults, run by a model.

**Cause.** The progress was in the memory of one holder.

**Fix.** The holders decide the highest progress in the register, and a status shows only that. Thinning still uses the last report in memory, since a recovered cluster may have to deliver anew.

**Rejected.** Merging the count between holders: it would still go back after a restart of two.

**Cost.** One decision per attempt that delivers slices, which is at most one per 3 heartbeat intervals and run.

**Test.** `test_delivered_slice_count_never_goes_back` in `tests/delivery/test_delivery_progress.py`.
