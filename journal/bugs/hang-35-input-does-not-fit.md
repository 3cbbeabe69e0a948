# hang-35: a slice waits on a node that cannot store its input

**Found by** an independent test of run records, run by a model. 8fb0f03 has it too.

**Symptom.** One of three nodes had 15 MiB free and owned a slice of a run with a 29 MB input. The run took 481 s instead of a few,
since only the stall timeout moved the slice.

**Cause.** `is_disk_full` covers only states, so the node stays eligible, and requests and refuses the input repeatedly.

## Failed attempt

1bc0e1d set `is_disk_full` while an active run's missing input did not fit. That flag applies to every run. An independent test of
the change, run by a model, found three regressions:

- Two runs each made another of three nodes full. No slice could get its second copy, so neither run ended: a deadlock without any fault.
- After a node's failure, such a full node repaired no copy of other runs, and the cluster refused jobs without inputs.
- The partial file of a slow transfer made a node full until the run ended, although it stored the input.

These are worse than the delay, so that part was undone. The commit's rules for record holders apply to one run each, and
remain ([loss-7](loss-7-full-holder-blocks-repair.md)).

**Not chosen.** Comparing the published free space with the run's inputs in `can_solve`. The roster does not show which inputs a node
stores, so this would also exclude nodes that have just stored the input, possibly all of them. The node itself must decline
that run's slices.

**Tests.** `NearlyFullHolderTest.RunsCompleteIfEachInputIsMissingOnAnotherNode`
and `MissingInputBlocksNoRepairOrSubmissionOfOtherRuns` fail with the undone mechanism.

## Second attempt

Each node published the problems whose inputs or diagnostics did not fit, and `can_solve` excluded it only for those. The tests
of hang-35 and hang-31 passed, but the last run of `MissingInputBlocksNoRepairOrSubmissionOfOtherRuns` timed out.

That test appears to depend on this bug. Its nodes have one slot each, and its run "large" has solves of one hour, which leave slots idle
only while that run is stalled. Without the change, the last run times out too if `n2` has space for the input, and completes once
"large" is cancelled.

The change was not merged.

## Fix

Once per heartbeat interval, the owner of an unsaved slice checks whether a required input, a gang's output or a blob of the
certificate is missing and exceeds its free space. If so, it declines that slice, with the existing `DeclinedSlice` and no stall cause.
It declines only once, so a slice that fits nowhere stops moving, and then stalls as before. No message has changed.

**Cost.** Each such slice waits up to one interval and adds an update of the roster entry. A solve whose output did not fit is repeated.
A node that has regained space does not get its declined slices back.

**Tests.** `tests/cluster/test_declined_slices.py` and `NearlyFullHolderTest.SlicesLeaveTheNode` fail without the fix.
`RunResumesAfterEveryActiveNodeHasDeclinedASlice` covers a lack of space on every node.

**A changed test.** The last run of `MissingInputBlocksNoRepairOrSubmissionOfOtherRuns` is now urgent; its timeout is the same. At equal
priority it waits for a one-hour solve of "large", which no longer stalls. That wait is hang-17: it also occurs if every node has space.

## A regression: more than 64 declines

**Found by** an independent test of that fix, run by a model.

**Symptom.** If the node owned more than 64 started slices, runs stopped without a `stall_cause`, and it declined about 2,000 slices per second.

**Cause.** Each new decline evicted the oldest one. That slice returned to the node, which declined it again and so evicted the next. Stall
declines were evicted too.

**Fix.** A decline for lack of space evicts only those of its kind that no slice needs, and is deferred otherwise. Part of the list is reserved
for frontiers, and a node with a deferred decline polls the run's progress once per interval.

**Cost.** The slices behind a deferred decline start later. While 56 entries are in use, a further frontier waits for a run's end or the stall timeout.

**Test.** `LargeInputTest.SlicesOfManyRunsLeaveANodeWithoutSpace`.

## Gangs awaited such a node

**Found by** repeating the case of that regression, with twelve runs of 512 slices.

**Symptom.** Some runs paused for 30 to 60 s at a time, with a `queued` frontier and idle slots.

**Cause.** The node accepted a gang's recruitment, and reported the member as queued for as long as it lacked the input.

**Fix.** It refuses the recruitment, as a busy node does, so the leader asks another one.

**Cost.** A leader asks that node again every 2 s while it needs members.

**Test.** `FullDiskTest.NodeWithoutSpaceForTheInputRefusesToJoinAGang`.
