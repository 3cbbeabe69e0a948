# A retry starts a held continuation

**Found by** an independent test of the connectors, run by a model.

**Symptom.** The retry of a predecessor replaced its held continuation by one that ran.

**Cause.** A retry copied every control but the hold.

**Fix.** The automatic retry of a run that ended while held is created with a hold. An explicit `retry` of that run is not.

**Test.** `tests/runs/test_ended_runs.py`.
