# hang-40: a split run did not advance beside one node with hanging workers

**Found by** simulator seed 95028427, one of 50,000. A sweep of 1,760 simulated runs on two or three nodes, one of which
hangs, then showed a second cause.

**Symptom.** A run saved no slice for the simulated hour, although a healthy node could solve it.

**Cause.** If the hung node has most of a gang's members, none is identified as awaited, so only the owner's hedge can
finish the task. The gang holds the healthy node's slots, and the hedge never got one, for either of two reasons:

1. The hedge started on the owner's slot while that was briefly free, and a new member suspended it. It still counted
   as that node's copy, so the node never got a pushed hedge, which alone reclaims a slot. This is the seed's case.
2. A pushed hedge reclaimed a member, but `Gang::should_restart` ended a late attempt only if the next one was no
   larger. With spare ready members, it applied the rule for growth, and waited for the end of the hung task.

**Fix.** A suspended local hedge counts as no copy while its gang makes no progress. A gang whose task is hedged restarts
whenever one of its members must leave, whatever its next size.

All 1,760 simulated runs then completed; 6 had been stuck. On real processes, one node had 7 slots and blocked in a step
of the model `uneven`, and the other had 1. A run of 10 s recruited the 3 slots of another run, which was cancelled:

| Cancel after | Before | After |
|---|---|---|
| 45 s | 10 of 20 runs were unfinished after 600 or 720 s | All completed in 76 to 138 s |
| 75 s | 8 of 10 runs were unfinished after 420 s | All completed in 196 to 317 s |

A tiny urgent run, or killing the healthy node's workers, did not trigger the hang.

**Regression.** The first version, d541bc60, ignored every suspended hedge. An independent test of gangs, run by a model,
found that this doubled a healthy run's time. Another run's member suspended the hedge, the owner pushed a second copy to its
own node, and that reclaimed a member of the advancing gang, which restarted its slice. The leader now sets the optional field
`SweepReply.has_recent_progress`. An older leader omits it, which gives the first version's behaviour.

| Real processes, two nodes of 5 slots, no fault | Before d541bc60 | d541bc60 | Now |
|---|---|---|---|
| One slice of 200 s with output, and a second run from 70 s on | 209 to 211 s | 415 to 478 s | 208 to 210 s |
| A run submitted 10 to 12 s after one whose last slice costs 30 times more | 79 to 80 s | 91 to 96 s | 78 s |

The second effect remained in 2 of 3 trials of a patch that reported progress only while the gang was late; a restarted gang
is not late, but keeps its hedge. With a submission after 9 s, about when the hedge starts, the run takes 78 to 94 s, and took
77 to 96 s before d541bc60 (10 trials each). The cause of that older variation is not established.
Twelve trials of the hang above completed in 76 to 138 s with the final version.

**Cost.** A pushed hedge of a healthy but late gang (hang-34) now restarts it even if it has spare ready members. A healthy gang
also counts as hung if it exchanges no halo for 6 s and for a quarter of its task's elapsed time. The following figures are those
of the first version, and are no upper bound, since their cases missed the regression. Of 288 simulated
fault-free cases with solves of 150 or 600 s, 26 changed, from 21% faster to 25% slower; the total time fell by 0.2%.
Beside a hung node, single runs took up to 50% longer.

**Not changed.** Recovery still takes several deadlines, since a hedge may go to the hung node first. Each restart of a
gang resets the stall timer, so the seed's run was never reported as stalled.

**Tests.** `HungMajorityTest` has one case for each cause, and `SeedRunTest` replays the seed. `SuspendedHedgeTest` shows
the regression: with the first version, its run takes 794 to 854 s instead of 478 s.
