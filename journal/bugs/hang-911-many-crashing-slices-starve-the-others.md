# hang-911: many crashing slices still starve the runs of a lower priority

**Found by** an independent review of the fix of [hang-797](hang-797-crashing-urgent-run-starves-the-others.md), run by a model.

**Symptom.** On a fleet's only slot, 5 runs of 1 s completed in 150 s beside an urgent `textbook` run of 16 slices that crash. Beside one sequential run that crashes, 82 did.
It was a cost of the fix of [hang-593](hang-593-transient-deaths-demote-a-run.md), before which a demoted run stayed queued.

**Cause.** The pause applied to each slice, so five or more crashing slices filled a slot.

**Fix.** The pause has moved from the slice to the node's scheduler (`RunPauses`). After each worker death of a demoted run, none of its tasks starts there for four times as long as that task ran,
times the number of such runs on the node, and at most 60 intervals. Its slices withdraw their queued tasks meanwhile, so that the node can take those of other runs.
The review's case then completed 56 runs in 95 s.

**Rejected.** One pause for all demoted runs of a node: the first of them would get every attempt, and one with transient deaths would wait until that has failed.

**Cost.** A demoted run's failure needs two deaths after its timeout, and so comes up to two pauses later instead of one.

**Limit.** Each run still needs four deaths in one slice before it is demoted. Six urgent sequential runs whose attempts take 4 s therefore have the slot for their first 100 s, as before the fix of hang-593.

**Tests.** `QueueTest.DemotedUrgentRunWithManyOpenSlicesLeavesMostAttemptsToTheOthers` and `QueueTest.ManyDemotedUrgentRunsTogetherLeaveMostOfTheSlotIdleAndFail`.
