# A run's status needs the record of an incomplete ancestor

**Found by** an independent review of the last fixes, run by a model.

**Symptom.** With 9 of 20 nodes down, the complete continuation of a cancelled run had 10 of its 16 holders, but `status` got 503 for its predecessor.

**Cause.** Since [wrong-431](wrong-431-failed-retry-leaves-source-certified.md), a continuation records a cancelled or failed predecessor too, and `AncestorReader` fails if it cannot read one. Up to 16 nodes, all records have the same holders.

**Not fixed.** Answering without that record would certify a bound that may be disproved, and reporting no bound would look like a disproof. An explicit error is the safe one of these. A status field for an unconfirmed bound would remove the conflict.

**Test.** `tests/known_issues/test_unavailable_predecessor.py`, which is expected to fail.
