# `wait --delivered` fails if the run expires at its confirmation

**Found by** an independent test of delivery, run by a model.

**Cause.** After an outage longer than `retention_days`, the confirmation and the expiry were consecutive decisions.

**Fix.** A run is kept after its confirmation for as long as its retention, but at least 5 s and at most an hour.

**Rejected.** The delivery's path in the tombstone, which every node keeps.

**Cost.** The interval from the end to the confirmation comes from two wall clocks. A wrong one can only prolong the retention.

**Test.** `test_wait_sees_a_delivery_that_follows_the_retention` in `tests/delivery/test_delivery_progress.py`.
