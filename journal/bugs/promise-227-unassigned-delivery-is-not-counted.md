# The alert for failing deliveries is silent while no live node has the store

**Found by** an independent test of the delivery's fixes, run by a model.

**Cause.** A node counted only its own attempts, and such a run has none.

**Fix.** The first live holder of the run's record counts it.

**Test.** `test_run_without_a_delivering_node_is_counted_as_failing` in `tests/delivery/test_delivery_progress.py`.
