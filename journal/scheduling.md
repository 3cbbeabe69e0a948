# Scheduling the night without a coordinator

## Problem

The night takes 2.34 h x W / utilization, and at least as long as its slowest run. The first scheduler
let chain tasks preempt solves, let an idle node steal from its 16 neighbours, and served owners in
turn. In the simulator it kept 97% of the machines busy in mid-night but only 86.5% overall: runs ended
between 5.35 h and 6.42 h, and the last two hours were mostly idle.

All figures here are simulated, from one cluster seed unless two are given:
`parareal-simulate night --nodes 128 --runs 10`, on 32x32x8 recordings. The full 512-node night gave
the same utilization (0.86) at six times the CPU time, so the small one was used for tuning. The
recordings changed between the three sections, so compare only within a table.

## Priorities had no effect

A node's queue holds one or two solves, so ordering it changes little, and strict turns between four
owners overrode the order anyway. Windowed `imex1` iteration, W = 2.37:

| Change | Night, h | Utilization | Stolen solves |
|---|---|---|---|
| First scheduler | 6.42 | 0.865 | 8,153 |
| Owners are told apart only beyond a margin of their share | 6.21 | 0.895 | 7,447 |
| That, and urgency weighted by the run's W so far | 6.21 | 0.895 | 7,777 |
| That margin, and a freed slot steals a solve 1.03 times more urgent than its own | 6.07 | 0.916 | 9,465 |
| The same at 1.1 times (chosen; two seeds) | 6.09, 6.14 | 0.913, 0.905 | 8,444 |

Weighting by W was a wrong guess: a heavy run falls behind by itself, and thereby becomes urgent.

## Middle-level solves gate a chain

With the multilevel method (W = 1.39), the second chain waits for each slice's middle-level solve,
while only the acceptance waits for the fine solve.

| A middle-level solve counts as this much of the run further left | Night, h | Stolen solves |
|---|---|---|
| 0 | 3.60 | 6,039 |
| 3% | 3.53 | 3,768 |
| 5% (chosen) | 3.58 | 3,439 |
| 10% | 3.54 | 3,212 |

The night's differences are within the noise between seeds. The clear gain is half the stolen solves,
each of which costs two 16 MB transfers. Putting all middle-level solves first was not pursued: fine
solves then pile up, and so do their slices' arrays on disk.

## The longest chain decides

One run's chain is nearly as long as the night, so whatever delays the slowest chain delays the
night. Two changes target that: urgency counts the run's own measured chain cost per slice, and a chain
task preempts a less urgent one. On equal, unscaled machines neither matters (3.42 to 3.44 h in all four
combinations, utilization 0.96). They matter once the chain is the limit:

| Change | Scaled night with slow transfers, h | Speeds spread 2x, h |
|---|---|---|
| Neither | 0.411, 0.414 | not finished in the time allowed |
| Chain cost in the urgency | 0.412 | 3.60 |
| Chain preemption | 0.401 | not finished in the time allowed |
| Both (chosen) | 0.396, 0.397 | 3.43 |

The scaled night is `--step-cost-us 50000 --link-mbit-s 520 --state-cpu-ms 130 --heartbeat-s 6`, which
imitates one-core virtual machines. The price is twice the stolen solves on the unscaled night.

## Chain solves can move too

A task trace showed the cluster fully busy except for 387 s per node at the start and 171 s at the end.
DNW's coarse solve takes 22.5 s, so its sweep alone is 3.2 h. Two runs that started on one node lost
131 s to each other, slice 0's fine solve waited 131 s beside idle nodes, and a 30 ms correction could
wait for another run's coarse solve. With speeds spread 2x the mean of 1 / speed is 1.04, and a chain
that visits every node pays exactly that.

| Change, cumulative | Night, h (two seeds) | Speeds spread 2x, h | Stolen solves |
|---|---|---|---|
| None | 3.505, 3.530 | 3.645 | 6,629 |
| Vector arithmetic preempts coarse solves | 3.488, 3.487 | 3.589 | 6,646 |
| A queued chain solve is pushed to a faster or less occupied neighbour | 3.460, 3.457 | 3.472 | 6,674 |
| Solves behind a long chain solve are offered | 3.443, 3.451 | 3.461 | 6,909 |

A push is a call to one neighbour, because an offer would make 16 of them race and the nearest win,
not the fastest. It must save more than a fixed estimate of two transfers. On the scaled night with slow
transfers, the three changes then neither gain nor lose (0.410 h). With 160 nodes the chain is the limit:
3.44 h became 3.35 h, and with unequal speeds 3.54 h became 3.01 h, since the chains move to fast nodes.

A node that had timed no solve at first assumed that its peers were as fast as itself. When W fell from
1.40 to 1.14, nodes were timed later, and one run on 64 simulated nodes (`night --runs 1 --grid 12 12 4
--steps 50000 --slices 128 --no-splitting`, mean of five seeds) took 0.924 h with speeds spread 2x against
0.907 h with equal speeds. Assuming the mean of the timed peers gives 0.905 h (0.889 to 0.925). Ten such
runs on 128 nodes went from 1.089 h to 1.081 h (three seeds), which is within their spread.

With all changes in this file, the 512-node night takes 3.49 h, and 3.50 h with speeds spread 2x.

On 128 real node processes (`benchmarks/night --nodes 128 --runs 10 --no-check`, one sample each on a busy
host), the night went from 116.2 to 115.5 s, and with `--speed-spread 2` from 120.3 to 116.3 s.

## One late middle-level solve delays the whole run

The second sweep follows the first at the same speed, so it lags by the longest wait of any
middle-level solve so far. A few of DNW's waited over 330 s for a thief. Their owner was over its share
on that node, which therefore offered something else.

| Change | Night on 131, 135 and 140 nodes, h | An owner of 2 runs beside one of 8, 64 nodes, h |
|---|---|---|
| None | 3.42, 3.42, 3.39 | 4.06 |
| No fair share at all, for reference | 3.38, 3.36, 3.35 | |
| Middle-level solves count as 10% further left | 3.41, 3.44, 3.38 | |
| A chain solve is pushed instead of preempting another | 3.44, 3.45, 3.38 | |
| A middle-level solve counts as 0.3 solves of the share | 3.39, 3.45, 3.43 | 4.22 |
| Only offers of middle-level solves ignore the share | 3.38, 3.35, 3.35 | 4.28 |
| All offers ignore the share (chosen) | 3.38, 3.35, 3.35 | 4.25 |

The price is 5% for the small owner, whose runs still end long before the other's 6.73 h.

## A latency run's coarse solves

They were chain tasks, which preempt every solve, but they run on all slices at once. They now count as
solves, and towards their owner's share by their cost, unless the run is urgent: an urgent run would
otherwise wait for the other runs' chains in every sweep. The tasks keep their `is_chain` flag, which is
part of stored logs. With `--urgent latency --added-priority P`:

| Priority | The night's DNW run, h: before, after | The added run, h | All runs, h |
|---|---|---|---|
| low | 3.88, 3.44 | 2.12, 2.20 | 4.12, 4.20 |
| normal | 4.12, 3.41 | 2.11, 2.09 | 4.13, 4.58 |
| urgent | 4.11, 4.11 | 0.80, 0.80 | 4.13, 4.13 |

At normal priority the owner's own two runs now pay for the added one, and their chains end last. Alone,
a normal latency run is unchanged on 512 nodes (0.298 h), and 4% slower on 128.

## A lost node stalled the longest chain

Six killed or paused nodes of 512 cost the scaled night up to 5.9%, where their capacity explains 0.8%.
A trace of `benchmarks/night --first-seed 1001 --pause-fraction 0.01` showed why. A DNW chain is charged 107 s
of the 118 s and has about 1 s of slack. One of the six met a paused node soon after the fault, waited
4.3 s for its death, and ended last. Over a dozen other runs lost up to 6 s likewise, and caught up. No sweep
waited twice, or for a record holder. The cost varies with whether a DNW chain meets such a node in time.

| Option | Verdict |
|---|---|
| A shorter failure timeout | Not built: a false death moves record holders' duties, on every cluster |
| A refused connection as evidence | Not built: it misses pauses and lost machines |
| An earlier suspicion, which slices avoid | Not built: each false alarm is gossiped and stored on every node |
| A local hint, `LateNodes` (chosen) | A false alarm costs only the duplicated solves of one node |

A slice's predecessor and successor are both its node's neighbours, so they see the missed heartbeat
themselves and only the substitute must be told. It is the same substitute as after the death, so the
slice moves once. Runs with solves of 4.5 s or more wait as before, since a false alarm would cost them
more than the wait. That includes the night on real machines.

| `benchmarks/night --first-seed 5001 --kill-fraction 0.01 --no-check`, alternately on an idle host | Makespans, s |
|---|---|
| f0fd388 | 120.5, 119.0, 120.1 |
| 8b0469d, with the bypass | 119.0, 119.0, 118.9 |

Against the 117.9 s of earlier undisturbed nights, that is +0.9 to +2.2% before and +0.8 to +1.0% after.
Paused nodes were traced once, on an overloaded host: no DNW sweep waited more than 1.2 s, but that night
took 124.8 s, because two AN runs that had been held back ended last.

The small simulated night does not show the stall. With `--nodes 128 --runs 10 --step-cost-us 5000
--heartbeat-s 1 --state-mb 0.065 --state-cpu-ms 2 --sync-ms 1 --latency-ms 1` and six cluster seeds, the
utilization is 0.946 before and after, without a takeover. With one node killed after 43 s it is 0.945 to
0.947 before and 0.943 to 0.948 after.

## Other chains delayed an urgent latency run

Its 512 fine solves run at once, and it waits for the slowest. In a trace they took 2.21 s on average
instead of 1.95 s, and up to 2.7 s, because the night's coarse solves preempted them. They now go before
the chains of runs that are not urgent. An urgent throughput run's solves do not: they would stop a chain
for a whole solve throughout the night, and that run is within 1% of its idle time anyway.

Measured alternately on an idle host with `benchmarks/night --first-seed 5001 --urgent latency --no-check`,
modified so that the 40 other runs have only 104 slices of the same cost:

| Commit | Urgent run / its idle time | That short night, s | Simulated: the urgent run, the night, h |
|---|---|---|---|
| 8b0469d | 1.23, 1.19, 1.14 | 34.5, 34.7, 34.2 | 0.82, 4.13 |
| With this change | 1.12, 1.11, 1.14 | 35.7, 36.6, 34.6 | 0.77, 4.14 |

The simulation is `--nodes 128 --runs 10 --urgent latency`. The goal of 1.1x is still missed, and the other
runs pay about 1 s. What remains is probably the host's processors, which 512 nodes share: on a busy
host a reduced solve that is charged 2.6 ms took 4.6 ms.

## A constant per hop in the urgency

Not adopted. The urgency counts only charged chain work, so runs with cheap chains are held back until
they have no more slack than DNW, and their many remaining hops then cost more than was assumed. Each cell
is the mean utilization of three simulated cluster seeds, and the first one's stolen solves, with
`--nodes 128 --runs 10`:

| Added to a hop, in fine solves | Unscaled | 5 ms per step, as above | Scaled night with slow transfers |
|---|---|---|---|
| 0 | 0.962; 6,923 | 0.946; 7,206 | 0.746; 10,691 |
| 0.03 | 0.962; 5,998 | 0.947; 6,401 | 0.749; 10,743 |
| 0.1 | 0.962; 5,116 | 0.949; 5,329 | 0.747; 10,733 |
| 0, and chains preempt each other without a margin | 0.962; 6,836 | 0.945; 7,378 | 0.747; 10,626 |

The night's differences are within those between seeds. A quarter fewer stolen solves would be a gain, but
it weakens the costliest chain's priority, and was not measured on real processes.

## The forecast

It was up to 25% long, and 99% for a latency run, because it counted only accepted slices, and
extrapolated the W of the first slices, which include the initial transient. The activity query has the
exact progress, but it visits every started slice of every run. The forecast instead replays its own
model over the elapsed time, and limits the result by the accepted slices. Scaling the remaining time by
a run's lateness was not built: a run that had waited behind others would be predicted far too late.

## What is left

The start idles 285 s per node, because the first three coarse solves of each chain take 131, 54 and
36 s and nothing else can run. The end idles 131 s, of which half a fine solve, 105 s, cannot be avoided
without moving running solves. A paused node stops a chain of long solves for the failure timeout.
The forecast still ignores the overhead per hop that a run has shown.
