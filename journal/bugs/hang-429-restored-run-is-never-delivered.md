# A restored run that ends early is never delivered

**Found by** an independent test of delivery, run by a model.

**Symptom.** The original announced more slices than it wrote, and was killed. Its restored run was cancelled with fewer, and stayed `retrying`.

**Open.** The store cannot show whether the original is dead or paused. Writing under its higher claim could shorten what it then writes, which was [loss-130](loss-130-restore-truncates-a-delivered-result.md).
The error is explicit, and now says to move all data sets of the run: moving only the named one did not help with snapshots.

**Test.** The expected failure is in `tests/known_issues/test_restored_delivery.py`.
