# When does work move, and who gets which slots?

## Problem

A task could move or repeat in 18 ways. Seven rules decided that something was too slow, all from the run's
fastest solve ever, so healthy but uneven models made nodes faulty. A costly corner ran slower on 8 slots than
on one. A run had one gang, and its fine solves took 211 s each whatever the cluster had free: in the last
205 s of the [reference night](real-night.md), 78% of the slots had no task.

## Mechanisms that are gone

| Gone | In its place |
|---|---|
| Fractional shares, rounded up by each gang | Whole grants that add up to the cluster |
| The fault at 8 solves + 20 s; the revoked grant at 16 + 60 s; the hung gang at 8 + 30 s; the slow-member detector; the untimed stall at 15 min | One deadline, whose expiries hedge, yield and stall |
| A fault that was published on suspicion | A self-test or an overtaken task, and a fault only if that fails |
| The starvation rule, by which all members of a node left for 60 s | The node reclaims the missing slots, only for a task that can run nowhere else |
| Suspended members, and their clock | Arithmetic runs beside the slots |
| The owner's solve while a gang waited for slots, which the gang then cancelled | The state `queued` |
| Two unsplit fallbacks, and a failure count that each leader reset | One range and one count in the ledger |
| The back-off of resizes, and the sizer's table of sizes | Shrinking between tasks; the busy share of the latest tasks |

Stealing, the chain push and the late-node bypass remain, as ways to assign plain tasks. We did not measure a
night without them.

## Where this departs from the plan

- **No tile is hedged.** A spare member would need the tile's input and every halo of the task so far. The
  waiting members instead repeat the task without the awaited node, which loses at most one deadline. That
  kills a responsive task once, so a second retry needs a standstill. We did not build the alternative.
- **One coordinator still gathers a gang's tiles, and one leader renews its leases.** With a gang per segment,
  gangs are smaller and each has its own. A sequential run on hundreds of slots keeps the bottleneck.
- Repairs and self-tests state no request. They use idle slots, which is what a request below every priority would be
  granted, or reclaim one if a client or a run waits.

## Dividing a run's slots

Simulated standard night of 3 runs, 128 slices in segments of 4, on 38 nodes at a 2 s heartbeat interval, before
the simulator charged measured gang prices. One run each.

| Policy | Attempts | Busy share | Hours |
|---|---|---|---|
| Each segment gets what it needs; the rest evens out the sizes | 322 | 0.961 | 0.714 |
| The same, and holders never lose a slot | 334 | 0.952 | 0.727 |
| Only 60% of the open segments run | 325 | 0.964 | 0.714 |
| And a running one keeps its size | 260 | 0.966 | 0.705 |
| The same with 40%, or 25% | 258 | 0.970 | 0.702 |
| With 40%, and a chain that only keeps the run's pace | 225 | 0.969 | 0.699 |

We chose 50% and a chain at twice the pace. One run of 256 slices on 256 nodes then took 0.090 h with the latency
schedule and 0.097 h by default. With the slower chain it took 0.097 and 0.106 h.

Telling waiting leaders of a release directly, instead of by gossip, took 10 runs on 128 nodes from 0.858 to
0.826 h at a 60 s heartbeat interval, and from 0.761 to 0.753 h at 8 s.

## Wrong guesses and faults

| Observation | Cause | Change |
|---|---|---|
| 6 of 500 seeds looped within one event | A gang released a reclaimed member and recruited the same slot | A reclaim counts as a refusal |
| 5 of 1,500 seeds never saved a slice | A member that died at each start was a mere resize | It is a failure, and its node is avoided for longer each time |
| Two equal gangs swapped a slot at every slice | Their work fell in whole slices | It includes the progress within a task |
| 9.4 to 11.5% of the steps were repeated in the resizing test | An urgent run discarded a task after 13 of its 15 s | It waits for up to 2 s; growth must gain 1.5 times its loss |
| A hedge of a hung gang repeated for ever (found by the independent check) | It took a member's slot, and the restarted gang cancelled it | A hedge runs until there is a result |
| A paused node replayed a run from slice 0 | Its stale request for a state counted as a recovery | Only a slice that knows that it is saved asks for a replay |
| Every split coarse task failed on real processes, and none in the simulator | The calibration kept the task's slice count. Found by reading, two minutes into a night | One line |
| We expected heartbeats to be most of the machines' overhead | An idle node uses 2% of its core | None |

An independent reading found 11 more faults. The worst: a segment's gang could skip every whole-task split check,
arithmetic had no limit on its workers, and a tile that hung on every node was retried without a reported stall.

On 24 real one-core machines, a member of a gang of 12 computed for 84 to 88% of the time. The tunnels took 3 to
5%, the hypervisor up to 4%, the daemon under 1%, and 1 to 11% was idle.

## Tasks in parts

In the reference night at b7f26ef, Parareal runs lost 7.5% of their slot time to resizes. A slot that joined a gang of
one waited for up to half of a 240 s task, or discarded it. We simulated four Parareal runs of 128 slices on 51 nodes,
with the prices of that night. Sequential gangs take 0.742 h there.

| Design | Attempts | Busy share | Hours |
|---|---|---|---|
| As at b7f26ef | 334 | 0.970 | 0.800 |
| A running gang keeps its slots; freed ones go to a waiting gang as a block, or else to the last to end | 273 | 0.961 | 0.805 |
| The same with 30 or 80% of the open segments running | 268; 291 | 0.963; 0.954 | 0.804; 0.806 |
| **Fine solves in parts of 13 to 26 s** | 406 | 0.990 | **0.764** |
| Both | 330 | 0.988 | 0.773 |

We expected fewer resizes to be the cure. They are not: a gang that doubles loses about a third of a task whatever
its size, and the tail needs those doublings. The last two rows had a 1 s heartbeat interval instead of 2 s, at which
the first gives 0.798 h. With parts, the share of running segments no longer matters (0.725 to 0.727 h for 50 to 100%).

A part is an ordinary task to the coordinator, so the data plane did not change. Its gather costs the leader about
0.25 s, which is why a part lasts at least 150 transfers. Stopping the members on demand would avoid that, but needs
an agreement on the step. A slice with `[output]` samples is not divided, because its sums would have to move too.

A run's first parts have 16 steps, so that a slice of an hour does not hold its slots untimed. The independent
reading found that they could make a gang shrink, since they include the opening of its links.

## One run on 512 nodes

Simulated AN run with the latency schedule. Each row includes the earlier ones that are in bold.

| Change | Seconds |
|---|---|
| Parts once a run is timed | 443 |
| **Short first parts** | 418 |
| All open segments run, and the chain is at least as large as they | 404 |
| That, and **a first size of one slot per 8 ms of a step** instead of 16 | 375 |
| **The measured prices of moving tiles, where a coarse solve waits three times as long** | 446 |
| A chain of at least a segment's size, which costs the night 0.4% | 428 |

A sequential run stopped growing at 128 to 256 slots and took 29 minutes, because the sizer assumed that exchanges
cost in proportion to the size. Their cost is nearly constant, so it now goes on while a doubling gains 25%. A quarter
of a run then took 256 s.

## What is left

- Each segment's gang learns an undeclared cost map again. Only the nodes' speeds carry over.
- With speeds spread 2x, a simulated split run on 64 nodes takes 2.5% longer than with equal speeds. Its test
  allows 5%; the unsplit chain's allows 1%.
- The ledger weighs a chain by its counted work, though a large chain gang is only about half efficient.
