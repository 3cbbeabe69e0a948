# Deadlines

**Problem.** "By 07:00" was only a prediction. Runs of one priority end together, so a run that was needed first ended with the last.

## The order of work

| Option | Verdict |
|---|---|
| Give each run the rate that meets its deadline, and the rest to other runs | Rejected on paper. The ledger does not see queued runs, so it underestimates the work that is due. A rate of work / (0.75 x time left), recomputed, also ends exactly at the deadline. |
| Earliest deadline first alone | Rejected on paper. A sequential run of 8 h that is due in 9 h starts behind an ensemble that is due in 8. |
| A rank above the runs without deadlines, and the largest least slack within it (chosen) | Reuses the preemption of priorities, and needs no estimate to protect a deadline from other runs. |

The cost is larger gangs. Four runs on 26 simulated machines took 1.12 times their floor together, and 1.27 with staggered deadlines. Sequential runs
without a deadline start last and then leave slots idle: 1.47 in a night of 48 whose first 36 had deadlines.

A wrong first version kept the rule that every run of a rank gets one slot. Two later runs and one without a deadline then held 3 of 26 slots, and the first ended 12% later than alone.

The queue starts runs by deadline, which has the second option's defect. Up to half of its limit therefore goes to the runs whose nominal serial time is over a quarter
of the time to their deadlines. That estimate knows only the state's size and the artificial cost, so it misses a costly model with a small state.

## Admission

A refusal would be wrong when the night's fleet joins after the submissions, so an infeasible deadline gives a warning. Its verdict is stored, and ranks the run
behind the accepted ones: under overload, deadline order would otherwise make all of them late. Deciding that anew in the ledger was rejected, since it would flip with each estimate.

The first version accepted any slack from 0 on, so later runs used up the slack of earlier ones: of 150 equal runs on 5 slots, 73 were accepted and 28 of those ended up to 4.4 s late
without a fault. Each accepted run now keeps a reserve of 10%, and 72 of 72 were in time, the last by 0.9 s.

Nodes decide from listings up to 1 s old, so two clients on different nodes can both be accepted. A batch of up to 256 jobs goes to one node.
Runs beyond the first 64 of the queue count as copies of a cached run of similar nominal work.

## The forecast

`plan` gave 0.83 of the makespan on 512 real machines and 0.88 on 64. It assumed only 1.1 ms of exchange per step. The simulator's costs, which were fitted to those machines,
are 3.3 ms and 6% of waits, and with them it showed the same error: 0.89. The forecast now adds the 6% to every gang, and 2.2 ms to a gang that spans hosts. The constants of
`cost_model.h` are unchanged, because they choose a job's method.

A forecast was 4.8 times the makespan just after a burst of losses. The mean slot time of a gang's tasks included the outage, with a weight of a tenth or more.
A task now counts as at most twice the mean. This cause was found by reading, and is reproduced by a unit test only.

The first simulated test set each deadline from a plan that ignored the earlier deadlines. Those force larger gangs, so its 15% of slack was really 5%. It now plans with them.

| Simulated night, without faults | `plan` / makespan before | After |
|---|---|---|
| Mixed, on one-core machines | 0.89 (64 machines) | 0.97 and 0.98 (48 machines, other seeds) |
| 50 ms steps, with exchanges of 0.6 ms between hosts | not measured | 1.26 to 1.40 |
| Unsplit Parareal | 0.69 | not measured; no change affects it |

No run on real machines has checked the new constants. A measured exchange time would end the second row's error.

## Real processes

With 15% of slack over the floor and a fifth of the slots down for 10 s, 22 of 300 accepted runs were up to 1.7 s late, in a night of 124 s. The forecast had given 110 s.
Its error was not isolated. The slack is the same for all runs by design, so a long sequential run is delayed until it has as little as the tightest ensemble.
With admission's reserve of 10%, that night still had 15 of 299 accepted runs late, and another seed 12 of 301, by at most 0.9 s. They took 1.15 and 1.13 times their floors,
for which the forecast had given 0.99 and 1.01: it does not count a small run's start and end, or the outage. The reserve does not cover an error of that size.

600 runs with distinct deadlines took 26 s to submit, and `status` 85 ms, since each call computed a whole forecast. With one allocation per event, and a reused forecast above 64 runs,
they took 8.5 s and 1 ms. The answer to a submission can then lack `slack_s`.
