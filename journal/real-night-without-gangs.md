# The night on real machines, without gangs

All on one-core virtual machines at 200x200x50, in `spin` mode. Each line is one trial.

## Rehearsals on 64 machines

Five runs of 128 slices. Both were stopped before the end, once they had shown where the time goes.

| Iteration | Step cost | Coarse solve: charged, taken | Transfers on the critical path | Workers' peak memory |
|---|---|---|---|---|
| Windowed `imex1` | 45 ms | 1.56 s, 2.05 s | 3.5% | 607 MB |
| Multilevel | 60 ms | 2.09 s, 2.49 s | 6.6% | 720 MB |

Transfers were expected to be the main cost of scaling down. They were second: each task also starts a
worker, creates the model, checks its inputs and writes its output, for about 0.4 s in all. The
machines' own background processes take a further 6 to 8% of the core. Counting all that towards the
artificial cost would have shortened the scaled night, but would have hidden it, so it stays on top.

The first rehearsal also went on through a pause, a destroyed machine, a partition and a power loss on
all 64 machines.

## 512 machines

At commit b33c065, with seeds 7001 to 7040. It took 1,620 s, which scales to 4.86 h, at W = 1.45 and 70%
utilization, with six machines lost. Transfers were 13% of the critical path.

- The cluster formed in about 30 s, with 26 connections per node and no false death.
- The runs ended between 1,372 s and 1,616 s. Those with the costliest chain ended last. The machines
  were busy for 79% of the night.
- A node sent 266 states and stole 74 solves on average, and its daemon used 31 s of CPU time.
- Every saved slice had two live copies at the end.
- Each result was checked on a machine of its own, against a serial solve computed during the night:
  all 20,480 slices were within their bounds.

## Against the simulator

The simulator was told the transfer costs of the rehearsals, before this night:
`parareal-simulate night --nodes 128 --runs 10 --step-cost-us 50000 --link-mbit-s 520 --state-cpu-ms 130 --heartbeat-s 6`.
It predicted 1,427 s, which is 12% under the measured 1,620 s. It had no faults, no worker start-up, and
32x32x8 recordings with W = 1.40 instead of 1.45. The forecast in `status`, 25 s into the night, said
1,269 s: 22% too little, since it knows nothing of the scaled night's overheads.

## The fixed cost of a hop

At the real step cost it is 4% of a hop, but in the scaled night 30%. We profiled 0.1.0 on 12 one-core
machines, with `perf` and with timers in the worker (medians, four concurrent runs):

| Part of a hop | Measured | Floor |
|---|---|---|
| Sending 16 MB | 280 ms (mean) | 72 to 239 ms for plain TCP, depending on the pair of machines |
| Writing the coarse output, and again the correction | 61 and 55 ms | 5 ms each, into memory that the host has backed |
| Correction: arithmetic and SHA-256; freeing its array | 20 and 4 ms | 11 ms of SHA-256 |
| Mapping the inputs and checking them twice, both tasks | 13 ms | |
| Creating the model | 88 ms of CPU time, mostly while the input is in transit | |
| The machine's own background work | 6% of a fine solve, with the node's transfers | 2.4% of a bare loop |

We had blamed the worker's start and the checksums. The first overlaps the transfer and the second is
small. The cost was in the link and in page faults: these machines return free memory to their host, so
the first write to 16 MB takes about 60 ms instead of 5.

Three changes followed, each added to the previous one:
[compression](blob-transfer.md#compression), [spare files](workers.md#spare-files) and
[an idle worker for each input](workers.md#the-pool). The four builds alternated, three trials each, with
`benchmarks/night --config FILE --grid 200x200x50 --cost-mode spin --steps 4688 --slices 12 --trace FILE`.
A hop's overhead is the time from the start of one slice's coarse solve to the start of the next one's,
minus the charged cost. It includes queueing behind other runs. Hops whose correction waited for a solve
are left out. Times are in ms.

| `--runs 1 --case AN --step-cost-us 50000`, means | 0.1.0 | Compression | Spare files | Idle worker |
|---|---|---|---|---|
| Hop with a correction, each trial | 383, 420, 428 | 361, 366, 358 | 265, 283, 288 | 298, 264, 292 |
| Hop of the first sweep, each trial | 441, 374, 385 | 334, 328, 401 | 328, 363, 341 | 337, 352, 394 |
| From an output to the next coarse solve | 213 | 173 | 170 | 166 |
| Coarse solve, above its charge | 166 | 151 | 130 | 147 |
| Correction | 95 | 95 | 39 | 44 |
| Distance beside a running fine solve | 130 | 137 | 136 | 105 |
| Solve off the chain, above its charge | 1,020 | 958 | 1,129 | 1,137 |
| First to last task in s, each trial | 81.7, 81.5, 81.6 | 81.1, 81.4, 81.0 | 80.4, 80.6, 79.4 | 81.5, 80.9, 79.8 |

| `--runs 3 --step-cost-us 25000`, medians | 0.1.0 | Compression | Spare files | Idle worker |
|---|---|---|---|---|
| Hop with a correction, each trial | 783, 514, 772 | 567, 619, 633 | 593, 459, 455 | 403, 475, 456 |
| Hop of the first sweep, each trial | 618, 456, 543 | 536, 503, 512 | 542, 410, 503 | 451, 438, 518 |
| From an output to the next coarse solve | 331 | 239 | 223 | 227 |
| Coarse solve, above its charge | 207 | 202 | 183 | 151 |
| Correction | 98 | 95 | 46 | 54 |
| First to last task in s, each trial | 76.3, 74.7, 72.9 | 72.9, 74.9, 74.0 | 74.1, 73.2, 75.4 | 72.3, 76.3, 74.6 |
| Workers' peak memory in MiB, largest node | 579 | 561 | 578 | 544 |

- On idle machines a hop with a correction went from 410 to 285 ms, and one of the first sweep from 400
  to 361 ms. The floor is about 190 ms: 105 for the compressed state on the mean link, 35 for digests,
  checksums and writes, and 50 of background work. The links were measured on other machines than the
  trials, and processors differ between machines too.
- These short runs spend half their critical path in solves, and three of them are limited by capacity.
  They therefore ended 1% sooner, and no sooner. Only a long chain turns the gain into makespan.
- The trials were not checked against the serial solve. Two further ones were, without a miss: one with
  0.1.0 on every second node, and one with power losses on two nodes.
- Plain TCP gained nothing from `SCHED_IDLE` or a longer time slice for the busy worker, or from CUBIC
  instead of BBR. Four connections were faster on three pairs of six and slower on two.
- Not built: computing the correction in chunks straight into its file, worth at most 13 ms; and a
  distance without a model, worth about 90 ms for each acceptance, which is not on the coarse chain.

## 512 machines again

At 1ad9e1a, with those three changes, pushed chain solves, and the new seeds 8001 to 8040.
The figures are in docs/performance.md at 0dc9f34. We expected a shorter night and
got a longer one: 1,707 s against 1,620 s. The seeds and the machines differ, so the two are no
comparison of the versions.

| | b33c065 | 1ad9e1a |
|---|---|---|
| First run ends after | 1,372 s | 1,253 s |
| Last three runs | up to 1,616 s | 1,456, 1,617 and 1,701 s |
| Coarse solve on the chain, above its charge | 0.37 s | 0.30 s |
| Transfers on the critical path | 13% | 6% |
| Daemon's CPU time per node | 31 s | 40 s |

- Compression left 57% of the bytes, and a state took 0.21 s to send. All 20,480 slices were within their
  bounds, checked as before.
- The last run, ANW with seed 8013, is charged 2.35 s per coarse solve, where the mean is 1.74 s and the
  next runs to end have at most 2.10 s. Its hops took 3.1 s. Unscaled, that chain alone is 3.6 h. A
  night ends with its costliest chain, which varies by seed, so that is what to shorten next.
- The run before it, DN with seed 8039, is charged only 1.57 s. From about slice 110 on, before any fault,
  its first sweep lost about 1 s per hop between two solves, and sometimes 6 s, even on an idle cluster.
  Another DN run's median hop was 2.0 s. We guessed that its links were not those of neighbours, to which
  these machines delay the first packet. The cause was [a convoy](#convoys).
- `status` expected the end after 1,190 s at the start, 30% too early, and knows nothing of the scaled
  night's overheads. The simulator's 1,490 s lies between the 38th run and the 39th.

## Convoys

The trace of that night gives these mean hops, in ms. The gap lasts from an output to the start of the
next slice's coarse solve, so it includes the transfer and any queueing.

| Run, sweep | Charged | Solve above its charge | Solve suspended | Gap | Correction | Wait for the middle level | Solves pushed away |
|---|---|---|---|---|---|---|---|
| Last (ANW), 1 | 2,335 | 438 | 14 | 233 | | | 0% |
| Last (ANW), 2 | 2,335 | 587 | 17 | 209 | 61 | 34 | 0% |
| Second to last (DN), 1 | 1,553 | 377 | 555 | 615 | | | 23% |
| Second to last (DN), 2 | 1,553 | 357 | 73 | 414 | 66 | 553 | 2% |
| Third to last (ANW), 1 | 2,083 | 347 | 37 | 258 | | | 3% |
| Third to last (ANW), 2 | 2,081 | 371 | 37 | 183 | 52 | 37 | 0% |
| Median (AN), 1 | 1,823 | 299 | 56 | 280 | | | 3% |
| Median (AN), 2 | 1,819 | 326 | 81 | 225 | 54 | 24 | 4% |

A run walked around the ring with one of 16 strides, so each of the 40 had the same path as one or two
others. The DN run had the last run's path, and caught up with it near slice 100. The costlier chain is
the more urgent one, so it preempted the DN run on every node, and the DN run could never overtake it.
An AN run followed in the same convoy.

The followers delayed the leader too, presumably with their transfers and new workers on its core. Its
second sweep's solves took 678 ms above their charge in the 369 hops with a follower on the node, and
341 ms in the other 136. At 341 ms throughout, the night would have ended about 126 s sooner, after
4.74 h. That is an extrapolation.

A run's path is now a pseudo-random cycle of neighbours, made from the walk by 2-opt moves. Two runs on
512 nodes share 32 directed links on average and 53 at most (780 pairs), instead of none or all.

| | Strides | Own cycles |
|---|---|---|
| Simulated night, scaled to hours | 4.55, 4.61, 4.68 | 4.53, 4.49, 4.50 |

These are `parareal-simulate night --first-model-seed 5001 --step-cost-us 50000 --link-mbit-s 520
--state-cpu-ms 130 --heartbeat-s 6` with `--seed` 1 to 3. The simulator starts no workers.

## The rest of a hop

Two clusters of 32 one-core machines ran
`benchmarks/night --config FILE --grid 200x200x50 --cost-mode spin --step-cost-us 50000 --runs 3 --slices 24 --steps 9375 --first-seed 9101`
side by side, and the variants alternated between them. Processors and links differ between machines.

`perf record -a` on 24 of the nodes gave this account of a hop, from a trial with 32 slices:

| Part | Measured, ms | Floor, ms |
|---|---|---|
| Gap: request 5, connection 15 if it is new, offer 4, the rest content | 226 | Plain TCP for 9.2 MB: 51 between half of the pairs, 148 between the others |
| During the solve: the daemon | 38 | |
| During the solve: the tunnel, and periods without samples, mostly around transfers | 118 | |
| During the solve: the kernel's own threads | 30 | 30 |
| The solve's worker: the rest of the model's creation, checks, the write | 68 | 15 |
| Correction | 63 | 25, for SHA-256, checksums and arithmetic |

The floor is thus about 170 ms, and 220 ms on the slower links. A state costs its sender about 75 ms of
the core and its receiver 125 ms, of which the daemon has 26 and 43. Hashes, compression and fsyncs are
not what a chain solve loses its core to.

A night's node works for 40 runs and rarely still has the worker of a run's previous sweep. With three
runs it would, so the builds in the next table ended idle workers after 8 s. Each variant is one change
to the base, unless it says otherwise. The figures are each trial's means over 126 hops, in ms. The gap
leaves out pushed solves.

| Variant | Solve above its charge | Gap | Kept |
|---|---|---|---|
| Base, with own cycles | 337, 339, 317, 366, 299, 370 | 247, 245, 226, 248, 221, 232 | |
| All runs on one path, starting within four nodes | 291, 323, 423 | 182, 242, 323 | |
| [Worker prepared one hop earlier](workers.md#the-pool) | 316, 298, 310 | 235, 211, 237 | yes |
| [Initial receive window](blob-transfer.md#the-first-state-on-a-connection) of 4 MiB | 296, 288 | 192, 196 | yes |
| The same with 15 MiB | 274, 303 | 206, 174 | no |
| Connection opened when the coarse solve starts | 298, 312 | 215, 234 | no |
| That, and the window of 4 MiB | 279, 368 | 173, 198 | |
| That, and CUBIC instead of BBR | 316, 368 | 247, 206 | no |
| A thief fetches its input from the predecessor | 272, 301, 289 | 247, 206, 206 | no |
| Workers in `SCHED_IDLE` | 348 | 192 | no |
| Workers in an autogroup of their own, at nice 19 | 352 | 247 | no |
| Eight spare files instead of four | 353 | 230 | no |

- The base's own trials spread by 70 ms in the first column. The earlier worker's gain of about 30 ms
  is therefore uncertain, although it won all three of its alternating rounds. The window's gain of
  about 40 ms in the gap is outside the spread.
- Twenty-four slices are too few for a lasting convoy: one trial of three shows its cost.
- The early connection saves its 15 ms only on hops without a recent one, and needed a new effect in
  the protocol's interface.
- Fetching from the predecessor (commit d48adf0) takes one transfer off the chain's node, and gained
  about 50 ms. We reverted it: each steal opens two connections to a node that is not a neighbour, and
  large clusters of these machines delay such first packets, which 32 nodes cannot show. At the real
  step cost it would gain 0.3% of a hop.
- Not built: holding back a thief's transfer until the coarse solve ends, or sending an output during
  its artificial cost. Both gain only in the scaled night.
- Not built: four connections per state. For plain TCP they took 105 ms instead of 157 between the
  slower pairs, but the receiver's core needs 125 ms.

Last, f0fd388 alternated with a build that has all three changes, with `--first-seed 9201` and the
normal worker pool:

| | f0fd388 | With the changes |
|---|---|---|
| Solve above its charge, ms | 278, 260, 245, 315 | 296, 246, 287, 256 |
| Gap, ms | 253, 217, 205, 290 | 233, 184, 209, 197 |
| Makespan, s | 119.9, 119.4, 121.2, 124.8 | 120.7, 121.5, 122.4, 118.5 |

The mean gap fell from 241 to 206 ms. The solves and the makespan did not change: three short runs keep
their workers, rarely share a path, and spend half their critical path outside the chain. Only the last
trial of the new build was checked against the serial solve: no miss, W = 1.6, a true error of 1.6e-5 K
and a bound of 1.6e-4 K.

## 512 machines, third night

At c7eff54, with the seeds and the faults of the second night, on other machines. The placement was designed
from that night's trace, so these seeds are not new data, and one trial each is no alternating comparison.

| | 1ad9e1a | c7eff54 |
|---|---|---|
| Makespan | 1,707 s (5.12 h) | 1,565 s (4.69 h) |
| First run ends after | 1,253 s | 1,311 s |
| Last three runs | 1,456, 1,617 and 1,701 s | 1,448, 1,453 and 1,562 s |
| 038-DN, the victim of the convoy | 1,617 s | 1,314 s |
| Daemon's CPU time per node | 40 s | 36 s |

The estimate from the old trace, 4.7 h, held. The last run is again ANW with seed 8013, 109 s after the
next. All 20,480 slices were within their bounds, with seven machines lost, and none was degraded at the
end. `status` expected the end after 1,177 s at the start, 25% too early.
