# A repair solved a slice twice, and launched the next one's steps

**Found by** repetitions of `test_lost_slice_is_recomputed_by_one_launch`.

**Symptom.** After the loss of slice 0's state, a command model was also launched for the steps of slice 1, in 10 of 40 repetitions.

**Cause.** Temporary log lines showed that slice 1 started no task. A lost state is both an output and the next slice's start state, and each role had its own repair: one fine solve, and a replay
of the next slice, which replayed the first. Both solved the same slice, and the loser was cancelled. The replay is no plain launch, so that of slice 0 went on to its split check, over the steps of slice 1.

**Fix.** A start state that equals its predecessor's output is requested like that output. Both repairs then meet at one solver, and a replay follows only if that one refuses.

**Cost.** None measured. A lost state of a sequential run takes one solve instead of up to two.

**Test.** That test has its exact assertion again, and now also counts repeated launches.

## A former owner's tasks

**Found by** the simulator's seeds 900011353 and 901020915, and traced in their event logs at 2d5f7679.

**Cause.** In both, the slice had moved, and its former owner kept a task, as it should until the slice is saved. No neighbour sends it the run's progress any more, and it polled only every 20 intervals.
One then lent the saved slice's solve as a hedge, and the other started a queued task 13 intervals after the save.

**Fix.** A former owner with a task polls at every interval.

**Cost.** One query per interval and run from such a node. A task can still start in the 2 intervals that it needs to learn of the save, which the checker allows.

**Test.** `FormerOwnerTest.EndsItsTaskSoonAfterTheSliceIsSaved`. The seeds themselves do not survive a change of the protocol.
