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

**Open.** The same hedge rescues a run from a hung node of a busy cluster, so it cannot simply wait for an idle slot.

**Tests.** `test_hedge_of_a_long_first_task_preempts_no_healthy_gang` and `test_new_run_does_not_wait_for_hedges_of_long_first_tasks` are
expected to fail. In the second, a tiny run takes 3,532 s; if it is submitted before the hedges, it takes under 2 s.
