# hang-34: the hedges of long first tasks preempt healthy gangs

**Found by** a simulator test that was written for hang-17, and repeated on real processes. 8fb0f03 has it too.

**Symptom.** Three healthy runs shared three slots, each with one slice of 150 s that samples output. One gang lost its task after
about 60 s, another after 120 s, and the runs took 270 s.
In the simulator, with first parts of 144 s and slices of 1 h, two such runs were reported as
stalled, and a tiny run beside them saved nothing for over an hour.

**Cause.** Without a timing, a task is late after 60 s. A gang on one node reports its progress, but `Gang::should_hedge` ignores it. Its hedge
solves the whole slice as a plain task on another node, where it takes the slot of another run's gang member.

**Failed attempt.** `should_hedge` used that progress until the run had a fine timing. The test below then passed, but the original
case became worse: it was unfinished after 360 s, and gang sizes were often 2 and 0, so one run had no slot. In the simulator, with
slices of 1 h, hedges fell from 12 to 0, but one of six runs still took 1.84 solve times (up to 3.12 before). Two causes are suspected
and untested: uneven grants for tasks without parts, and `Gang::should_restart`, in which a late gang abandons its task to shrink.

**Fix.** Three rules:

1. Without a timing, a gang that makes progress is not hedged, as in that attempt. A hung node makes none, and is still hedged after 60 s.
2. A gang that makes progress never abandons its task for a hedge, which would start from the first step.
3. A gang is not late while other gangs hold every slot that it could use. If they hang, their own hedges free the slots.

The attempt had lacked the third. With only the first two, the run that waited collected up to 22 hedges, which took all slots when the other gang ended, so that it
was solved unsplit: two runs on six slots took 7.1 times their floor.

**Cost.** A gang on one very slow node keeps a first task that has no parts for up to 128 minutes, like a gang on several nodes. A run waits for a task without parts
even if that takes hours (hang-17).

`GangSlotsTest.DISABLED_FirstTaskMovesFromAVerySlowNodeToAnIdleOne` shows the first cost: a solve of 5 minutes takes 133 on a node that is 30 times as slow. Without a timing, that gang
gives the same events as a healthy one with a long solve, whose hedge this fix removed.

**Second failed attempt.** A gang on one node without a timing was hedged despite its progress while the ledger showed a free slot. That test then passed. But one healthy run on three nodes got 7 hedges
of its slice, and in `TinyRunTest.StartsBesideLongFirstTasks` the tiny run waited for 3,748 s instead of under 8 s. Long first tasks are common and such nodes rare, so the change was dropped.

**Tests.** `GangSlotsTest.LongFirstTasksOfHealthyGangsAreNotHedged`, `GangThatWaitsForTheLongTaskOfAnotherIsNotHedged` and `TinyRunTest.StartsBesideLongFirstTasks` fail without
the rules. `tests/runs/test_long_first_tasks.py` shows it on real processes.
