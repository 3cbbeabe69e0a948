# hang-700: a fleet behind a delayed link never starts a queued run

**Found by** an independent test of recorded histories, run by a model.

**Symptom.** Two compute nodes with a round trip of 140 ms published `has_bad_links`. They completed the started runs, and the queued ones stayed queued without a cause.

**Cause.** The placement uses a node with bad links if no other can solve the job. The queue and the choice of a CPU class had their own tests, without that exception.

**Fix.** They use `list_capable_nodes`, which has it. So does `can_solve` for a node that also has a model fault.

**Cost.** None. The limit of started runs still counts only the slots with good links, and is at least 32.

**Test.** `BadLinksTest.FleetWithBadLinksStartsTheQueuedRuns`.
