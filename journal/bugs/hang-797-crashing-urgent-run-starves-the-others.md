# hang-797: an urgent run that always crashes starves the others on a fleet's only slot

**Found by** an independent review of the fix of [hang-593](hang-593-transient-deaths-demote-a-run.md), run by a model.

**Symptom.** Beside such a run, 150 runs of 1 s completed 2 in 24 s.

**Cause.** The queue starts a demoted run again, and the scheduler still gives it its own priority.

**Fix.** After each further decline, a slice of such a run pauses for four times as long as the attempt took, and at most 60 intervals. In the review's case, 24 runs then completed in the last 24 s of the trial.
Since [hang-911](hang-911-many-crashing-slices-starve-the-others.md), the whole run pauses.

**Rejected.** The lowest priority in the scheduler: on a full machine, a run whose deaths were transient would again wait for the whole queue.

**Cost.** Such a run recovers, or fails, up to 60 intervals later. One whose attempts take minutes still has the slot for most of the 10 minutes until it fails.

**Limit.** A run is demoted only while others are queued. [hang-1117](hang-1117-crashing-run-starves-a-started-run.md) is the other case.

**Test.** `QueueTest.DemotedUrgentRunLeavesMostAttemptsToTheOthers`.
