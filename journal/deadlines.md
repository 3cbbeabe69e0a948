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
of the time to their deadlines. That estimate first knew only the state's size and the artificial cost. It is now the admission's sample.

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

[Plans](#plans) has what replaced these constants.

## Real processes

With 15% of slack over the floor and a fifth of the slots down for 10 s, 22 of 300 accepted runs were up to 1.7 s late, in a night of 124 s. The forecast had given 110 s.
Its error was not isolated. The slack is the same for all runs by design, so a long sequential run is delayed until it has as little as the tightest ensemble.
With admission's reserve of 10%, that night still had 15 of 299 accepted runs late, and another seed 12 of 301, by at most 0.9 s. They took 1.15 and 1.13 times their floors,
for which the forecast had given 0.99 and 1.01: it does not count a small run's start and end, or the outage. The reserve does not cover an error of that size.

600 runs with distinct deadlines took 26 s to submit, and `status` 85 ms, since each call computed a whole forecast. With one allocation per event, and a reused forecast above 64 runs,
they took 8.5 s and 1 ms. The answer to a submission can then lack `slack_s`.

## The late short runs

The guess above, that a small run's start and end were not counted, was wrong. A trace of seed 2 showed a median overhead of 9 ms on solves of 3.5 s, and all 20 slots busy.
The "13% early" compared the short runs' forecast with the end of the long run, which is delayed by design. The forecast was within 3%.

The cause was the order. A run without a timing was given a latest start of 5% of the time to its deadline, so that it would be timed soon. As the first group of 150 runs drained, runs
of the second left the queue, and their first solves went before the first group's last ones.

| Option | Verdict |
|---|---|
| A larger reserve | Rejected: it declines deadlines with 15% of slack, and the loss grows with the limit on started runs. |
| Order untimed runs by their deadlines alone | Rejected on paper: a long sequential run would be timed too late. |
| Store the sample that admission has just taken in the job (chosen) | In the trace, the second group then used no slot before the first one's last 4 s. |

The long run also ended 0.4 s late, since least slack first leaves it no time for the waits of its 20 solves. A chain now counts as 10% longer, which is admission's reserve.
The two changes were measured only together:

| Night | Before | After |
|---|---|---|
| Real processes, seeds 2 and 5 | 27 of 600 late | 0 of 602; and 0 of 1,204 on seeds 21, 22, 31 and 32 |
| Simulated, 240 runs of two slices with 10% of slack | 42 of 180 late | 0 |
| `ShortRunsMeetTheTightestDeadlinesThatAreAccepted` | 18 of 72 | 0 |

Seeds 2 and 5 also ran once while the host's load average was over 2,000. Solves then stalled for seconds, and 49 runs were late.

A deadline that `update` sets stores no sample, so such a run still goes first until it is timed. The sample's key included the artificial cost, which made each of these
submissions take a sample. The cost is now charged afterwards.

**The simulated test with gangs.** Its node died after the first run's end. It now also has a death after 100 s, at the default heartbeat, and the tightest run uses 0.976 of its time.
With a heartbeat of 2 s that death makes the first run 1.2% late, and 10% of slack is too little: the deadline is 6 minutes away, and the run takes 7 to 10% longer than planned without any fault.

## Plans

**A whole night.** The forecast is quadratic in the runs, and a plan sampled each job. Grouping in the client was rejected, since HTTP would have kept the limit.
The node now groups similar runs, and 20,000 take 0.13 s. Validation remains at 10 ms per job, and the event loop stalled for at most 0.45 s in a plan of 5,000.

The shares ignore the queue, which would be four times optimistic for 1,024 sequential runs on 4,000 slots. Simulating the queue in the fluid model was rejected on paper: all started runs
end together there, so the next one would start a whole run too late. The queue is a lower bound instead, as the storage links are.

The first plans of 5,000 jobs failed with "the disk of this node does not respond". Each validating worker's exit scanned `/dev/shm`, which had 11,500 entries, on the thread that the watchdog probes.

**The exchange time.** No constant fits both tunnels and one host. Timing the protocol's calls was rejected, since the first packet on an idle tunnel can take 2 s. The kernel's shortest round
trip of each connection has no such outliers. With it and the cost model's 1.1 ms, a local night of 10 ms steps was still planned at 1.31 times its makespan, because that constant includes a network.
Local nights of 10 and 3 ms steps fit 0.5 ms. The 3.3 ms of the virtual machines, whose round trip is at least 2 ms, then gives 1.3 round trips per step.
That factor rests on one network, and the test host had no `netem`. The simulator derives its round trip from its exchange time, so it checks the rest of the model only.

    benchmarks/night --night mixed --runs 2 --nodes 16 --grid 32x32x8 --slices 64 --no-check OPTIONS

| Options | `plan` / makespan |
|---|---|
| `--seed 4732 --steps 16000 --step-cost-us 50000` | 0.91 |
| `--seed 4731 --steps 25000 --step-cost-us 10000` | 1.06 |
| `--seed 4733 --steps 50000 --step-cost-us 3000`, on 8 nodes | 1.07 |
| `--seed 4712 --steps 50000 --step-cost-us 8000 --no-splitting --no-zero-tolerance`, 3 runs of 128 slices and 24x24x6 on 24 nodes | 0.92 |
| `--night plug-in --seed 4734 --steps 12800 --step-cost-us 20000 --no-splitting --no-zero-tolerance`, 64x64x16 on 24 nodes | 0.83; W was as predicted, and the cause is unknown |

The simulated figures are from `parareal-simulate night --grid 16 16 5 --nodes 64`: with `--mixed --runs 5 --steps 25000 --slices 64 --first-model-seed 41` at both step costs and
exchanges of 0.6 and 3 ms, and with `--no-splitting --first-model-seed 31` for 5 or 12 runs of 128 or 512 slices.

**Not solved.** During an unsplit night with idle slots, the forecast rises to 1.16 to 1.35 times the makespan. Crediting open segments with half or all of their work, instead of half a solve,
corrected only the night of 12 runs on a full cluster, and was dropped. The likely cause is that the leader does not see the head of an unsplit chain, and counts its work from the saved slices.

The forecast counts memory, but the ledger's shares do not. Equal runs that outnumber the slots still show one finish (promise-15): which of them get the first slots is decided by `allocate_slots`
from held slots, which the forecast does not track.
