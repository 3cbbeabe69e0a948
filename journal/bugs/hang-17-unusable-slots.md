# hang-17: an urgent run reserved slots that it could not use

**Found by** an independent test of gangs, run by a model.

**Symptom.** A normal run got no slot although 4 to 8 were idle. The urgent run had a model that 3 of 5 nodes have,
a `slots_per_solve` that one node has, or `window = 2`.

**Cause.** The allocation divided one slot count for the whole cluster, and the demand of an unsplit chain ignored its window.

**Fix.** The chain's demand names the nodes that cannot solve the run, and its open tasks are limited by the window.
`allocate_pool_slots` wraps the unchanged allocation: if the runs within one pool get more slots than it has, they divide
the pool, and the others divide the rest. A ledger without a restricted run does not call it.

**Rejected.** A limit for each run fails for two urgent runs of one model. Limits on counts alone let the other gang keep
exactly the nodes that the urgent gang needs, so the grants carry a limit for each node.

**Cost.** Four bytes per excluded node in a chain's demand. Makespans of `parareal-simulate night`, in hours:

| Options | Before | After |
|---|---|---|
| `--nodes 128 --runs 10` | 2.890 | 2.890 |
| with `--urgent latency --speed-spread 2 --killed-share 0.05` | 3.364 | 3.364 |
| with `--no-splitting` | 3.147 | 3.147 |
| `--nodes 64 --runs 5 --urgent throughput --faulty-node-share 0.1 --heartbeat-s 20`, seeds 0 to 3 | 3.849, 4.011, 4.035, 3.859 | 3.861, 3.963, 3.974, 3.853 |

**Tests.** `SlotPoolsTest`, `DemandEstimateTest` and `tests/runs/test_slot_pools.py`.

**First regression: a low run took slots from an urgent gang.** An independent test of this fix, run by a model, found
this and the next one. An urgent gang fell from 4 slots to 2 when a low run with an overlapping pool arrived, because
an oversubscribed pool went entirely to its own runs. Now `compute_retained_slots` first lets all runs claim slots, by priority
and then by share, and the pool loses those that other runs cannot find elsewhere. This costs one claim per slot for each
oversubscribed pool (not timed). `SlotPoolsTest.UrgentGrantIsIndependentOfLowerPrioritiesForAllPools` checks all pools of three
runs on four nodes; it and the two tests before it fail without the change.

**Second regression: an urgent gang did not preempt a low one.** It still lacked slots after 60 s while a run of another model
was active, because `has_unmet_grant_above` counted idle slots outside its pool as free. That function now also compares the missing
slots with the free ones of each waiting run's pool. It assumes that these pools overlap, so a gang above its grant can lose its
current part without need. `SlotLedgerTest.FreeSlotsOutsideItsPoolDoNotMeetAnUrgentGrant` and
`test_urgent_gang_preempts_its_pool_while_other_slots_are_idle` fail without the change.
All seven nights of the table print the same output with and without both corrections.

**A tiny run waited for a whole part of a gang** of its own priority, because a gang shrank only between parts. Shrinking at once
for every run would let a sequence of tiny runs stop the gang. `SlotConcession` bounds that. If gangs have held all slots of a run
without a timing, or with under 15 s of work, for 1 s, one gang abandons its part. It does so once per finished part, or more often as described below. It then
leaves that slot free until this has cost as much slot time as the lost part, so later tiny runs start at once.

The cost is a factor of about (n + 1) / (n - 1) for a gang of n slots, while tiny runs arrive in turn at the worst moments. A script
that submits 200 tiny runs in turn beside a gang did not end in 7 minutes, and now takes 72 s, of which it sleeps for 32. The tests
are `TinyRunTest` and `test_tiny_run_does_not_wait_for_the_part_of_a_gang`.

**The demand of an unsplit chain was only a prediction.** An urgent `cooling` run with a wide window used few slots and reserved all.
Limiting the demand by the window's growth did not change that. While a lower priority is active, each node's load sample now lists
its plain tasks of such runs. The leader demands at most 1.25 times their peak over the last 4 to 8 s. That costs four bytes per task
in a sample, and a burst of tasks waits for the gossip before gangs shrink. The tests are
`test_unsplit_urgent_run_leaves_its_idle_slots_to_other_runs` and, for that cost, `GangOfALowerPriorityHardlyDelaysAnUrgentUnsplitRun`.

**A reduced step waited for a gang.** That last test showed an older fault: an urgent run of the latency schedule took 744 s beside a
normal gang, and 422 s alone. Its node expected a free slot elsewhere to take a reduced step, but such tasks are never delegated. The node
now reclaims a slot for them.

**Three faults of the concession,** found by an independent test of it, run by a model:

1. One tiny run slowed a run with sampled output from 132 s to 232 s. Such a slice has no parts, so the gang abandoned all of it,
   and solved it again on fewer slots. A gang now concedes only in a task that can run in parts. The cost: tiny runs wait for the
   other tasks, as in 8fb0f03. The test is `TinyRunTest.GangAbandonsNoSliceThatSamplesOutput`.
2. A tiny run starved beside one long run per slot. Without a timing it counted as the mean, ranked last, and so never got a timing.
   One untimed run at a time now ranks first for a single slot. It never takes the only slot, since its solves might hang. The tests are
   `OneRunWithoutATimingGetsASlotIfRunsOutnumberTheSlots` and `TinyRunTest.TwoInTurnStartBesideOneLongRunPerSlot`.
3. A tiny run waited if a long run had taken the conceded slot, or if it needed more slots. A gang now concedes again while the time
   that it has lost since its last result stays within 30 s, which is also the added cost per part. The last test covers that too.

**Open.** A tiny run waits for the end of a task that has no parts, and of a part whose gang has used up those 30 s, even if another
gang could concede. It waits longer on a cluster of one slot, or behind other untimed runs while runs outnumber the slots. Any bound on
a gang's loss leaves such a wait. Removing it needs gang members that can be suspended, which we have not attempted.
`tests/known_issues/test_scheduling.py` shows each form, most of them with `TinyRunDelayTest`.

**Failed attempt.** Gangs conceded in any task, without the limit of 30 s, and down to no slot, and an untimed run could take the only slot. Two of the five cases of `TinyRunDelayTest` then passed.
The tiny run still waited 58 s for a coarse solve, 30 s for solves without tiles, and 333 s behind new runs, and a slice that samples output took 323 s instead of 163 s. The two that passed
need a gang's loss to be unbounded, and a run that may hang to get the only slot, so nothing of it was kept.

**Two rules that were considered for all those forms, and not built.**

- One more slot per node, in which a run without a timing or with little work runs for a few seconds beside the others. A plain worker is 17 nice levels below a member, so it would get 2% of a
  busy core: that passes the tests in `sleep` mode and helps no real cluster. It needs a third kind of worker, and a limit that keeps sleeping nights from beating their floor.
- Short runs preempt long plain solves. That covers only the solves without tiles, and a suspended solve cannot move to an idle node.

Suspending a member for up to 2 s remains the design that would cover all forms and replace `SlotConcession`. The balancer and the member's speed must then ignore that time.

**Limits.**

- Gangs leave a pool only if it is oversubscribed. Otherwise they may hold the slots that a restricted gang has been granted.
- The claims are greedy. Of three priorities with overlapping pools, the highest can claim a slot that the second needs
  in place of one that only the lowest can use.
- A slot limit applies to each gang, so several gangs together can exceed it.

An independent test, run by a model, measured the cost against 8fb0f03: a gang of 3 beside one tiny run every 10 s took 227 s instead of 141 s, and nine
staggered runs took 138 s instead of 125 s. As in 8fb0f03, a tiny run waited 30 s beside three runs of a plug-in without tiles.
