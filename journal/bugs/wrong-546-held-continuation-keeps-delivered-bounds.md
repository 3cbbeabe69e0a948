# The store keeps the disproved bounds of a held continuation

**Found by** an independent test of the fixes, run by a model, as a remaining form of wrong-422.

**Cause.** A delivery read the run's ancestors only when it had a new slice to write.

**Fix.** It reads them before each decision, and a change of the disproof starts an attempt too.

**Cost.** A continuation of an unfinished run reads that run's status every 3 heartbeat intervals.

**Test.** `tests/delivery/test_held_delivery.py`.
