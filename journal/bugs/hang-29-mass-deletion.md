# hang-29: mass deletion was slow

**Found by** an independent test, run by a model.

**Symptom.** 5,000 deletions among 15,000 runs took 564 s on 16 nodes with 4 shared cores, and two got 503.

**Attempt.** 16 clients deleted 400 complete runs of one slice, on 4 shared cores. No request failed.

| Nodes | Stored runs | Wall time | CPU time of all nodes per deletion |
|---|---|---|---|
| 5 | 500 | 1.2 s | 7.6 ms |
| 5 | 6,000 | 1.2 s | 7.5 ms |
| 16 | 500 | 5.0 s | 44 ms |
| 16 | 7,000 | 4.3 s | 40 ms |

The cost grows with the number of holders, and not measurably with the history. A catalog pull does transfer 1/128 of the history for
each bucket that differs, but a node starts at most two per interval. An expiry, unlike a deletion, checks all of its first holder's records.

**Open.** Neither the 564 s nor the 503 was reproduced, and nothing was changed.

**Test.** `TrafficOfDeletionsIsNotProportionalToTheHistory` passes, and guards against such growth.
