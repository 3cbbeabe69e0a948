# A retried member prevents a larger ensemble

**Found by** an independent test of the connectors, run by a model.

**Symptom.** After `retry` and `delete`, repeating the submission with a higher `count` stopped at the 404 of that member.

**Cause.** The client knew only the first request ID.

**Fix.** It then submits the member under its retry's request ID, so that the node still compares the jobs. A member without such a retry keeps its 404.

**Test.** `tests/runs/test_ended_runs.py`.
