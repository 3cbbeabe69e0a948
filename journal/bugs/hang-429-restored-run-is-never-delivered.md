# A restored run that ends early is never delivered

**Found by** an independent test of delivery, run by a model.

**Symptom.** The original announced more slices than it wrote, and was killed. Its restored run was cancelled with fewer, and stayed `retrying`.

**Cause.** The store cannot show whether the original is dead or paused, so a run under a higher claim wrote no metadata at all. That could shorten what the original then writes, which was [loss-130](loss-130-restore-truncates-a-delivered-result.md).

**Fix.** `extend_objects` reads each metadata object, and replaces it, at the version that it has read, only if its content is shorter. No object goes back, whenever either writer is paused.

**Cost.** One read per metadata object, only for such a run.

**Tests.** `tests/delivery/test_restored_delivery.py`, and two tests of `RunDeliveryTest` that pause the original and the restored run at each request.

**Open.** If the original has stopped after a longer `.zarray` or `.zattrs`, but before `.zmetadata`, the error remains. No safe fix exists: the restored run lacks the slices to finish that update.
Lowering the object could follow the confirmation of an original that was only paused, and a store has no condition on a second object. Leaving it would confirm arrays of unequal lengths.
The expected failure is in `tests/known_issues/test_restored_delivery.py`.
