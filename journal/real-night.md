# The night on real machines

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
[The figures](../docs/performance.md#512-real-machines) are in the docs. We expected a shorter night and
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
  Another DN run's median hop was 2.0 s. We did not find the cause. These machines delay the first packet
  to a peer after half a minute of silence, so its links may not have been those of neighbours.
- `status` expected the end after 1,190 s at the start, 30% too early, and knows nothing of the scaled
  night's overheads. The simulator's 1,490 s lies between the 38th run and the 39th.
