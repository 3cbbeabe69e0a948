# A restart synchronized every stored record at once

**Found by** independent tests of the run record and of the limits, run by models.

**Symptom.** 16 nodes on 4 cores with 1,200 stored runs were still unavailable 7 minutes after a restart.

**Cause.** Every record called its 15 other holders at once. Replies waited longer than the call timeout, so the calls were
repeated. Heartbeats waited too, and each false suspicion woke all records again.

**Fix.** `MaintenanceQueue` admits at most 8 records of ended runs per node to background work: fetching, catching up,
changing holders, starting repairs and expiring. Active runs and requests bypass it.

- A record is released when its calls have ended. If work remains, it is retried, at most 16 records per second.
- If no admitted record progresses for 5 s, all are released, so a recomputation or a silent peer blocks no other run.
  Copies that have started continue.
- A call makes its recipient catch up only if it belongs to a confirmation. Otherwise each late call would cause 15 more,
  outside the limit.
- Unpinned blobs from before a restart are kept while the queue has a backlog, since their records have not claimed them yet.

**Not chosen.** A fixed rate does not adapt to the processor. A limit on calls per peer does not bound repairs or Paxos rounds.
Catching up only on demand would leave lost copies unnoticed.

**Cost.** Background work after a restart takes time in proportion to the history: 1,800 runs took 31 s on 16 nodes that shared
4 cores with other work. The repair of an ended run waits for its turn.

**What failed.** An independent test, run by a model, found two faults in the first version.

- 401 of 600 records did not grow onto added nodes. A confirmation ends at a majority, the change needed one more reply, and
  that reply was too old by the retry. A refused decision is now repeated once, when its calls have ended.
- Records with recomputations stayed admitted for 5 s each, and delayed other runs' copies. Only copies now keep a record admitted.

**With 15,000 runs** of one slice, on 16 nodes that shared 4 cores with other work, before those two changes:

| Event | First read and submission | Idle after |
|---|---|---|
| All nodes restart | 5 s | 192 s |
| A disk is replaced | under 1 s | 192 s |
| A node is added | under 1 s | at most 22 s |
| 5,000 deletions by 64 clients have ended | 1 s | at most 23 s |

Every remaining run then had 16 records, and each pinned blob at least two pins. The deletions took 564 s, and two still got 503 after 40 s
of retries. Nodes suspected each other meanwhile. A profile showed mostly the copying of summaries, probably because each
differing heartbeat pulls whole buckets of the catalog. That is not fixed.

**Tests.** `RecordMaintenanceTest.CallsAfterARestartDoNotGrowWithTheHistory`, `ManyStoredRecordsGrowOntoAddedNodes` and
`RecomputationsDoNotDelayTheCopiesOfOtherRuns`.
