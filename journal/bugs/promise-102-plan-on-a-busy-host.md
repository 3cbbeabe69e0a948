# promise-102: `plan` gave 1.1 s for a run of 21 s

**Found by** [a newcomer's trial](../newcomer-trial.md), with a NumPy model, while other runs used the same cores.

**Cause.** Not investigated, and not reproduced.

A related forecast, 13 s after the loss of nodes, was [5.3 times the makespan](../checkpoints.md). The mean time of a gang's tasks included the outage; a task now
[counts as at most twice the mean](../deadlines.md#the-forecast). That cause was found by reading, and only a unit test shows it.

**Open,** without a test.
