# `cluster remove` fails during one long transfer

**Found by** an independent test of recorded histories, run by a model.

**Symptom.** Without any fault, the removal ended with "no progress" while one state was being copied for longer than `--retry-timeout`.

**Cause.** The client saw only the number of remaining copies.

**Fix.** The holder that repairs a blob knows that its recipient is receiving bytes. That reaches the departure check and the drain's list, whose obstacle then ends with "A copy is in progress".
Both commands count that as progress. A recomputation does not count, since it may never end.

**Test.** `tests/cluster/test_slow_removal.py`.
