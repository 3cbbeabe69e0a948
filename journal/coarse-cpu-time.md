# The CPU time of coarse work, and the limit on W

## Problem

Eight runs of 200x200x50 on eight cores, without artificial cost, took 1.54 to 1.61 times as long as one `parareal serial` per core on a Zen 5
machine. Their counted W was 1.09, but a unit of coarse work took 2.75 times a fine step. The artificial cost uses the counted work, so no night showed this.
Separately, two jobs with 12 and 32 slices reached W = 1.50 and 1.36, where 1.03 and 1.13 were predicted and 1.2 is the limit.

The figures below are from a virtual Xeon with AVX-512 and 2 MiB of L2 per core, whose other cores were busy. There, the batch started at 1.29
and the factor at 1.8 to 2.2. The *factor* is the CPU time of a coarse solve over that of as many fine steps as it is charged.

## Roofline

Loops of independent instructions gave 0.19 ns per 512-bit operation, about 6 instructions per ns, 0.5 ns per cache line from L2, 2.6 from L3 and 4.3 from memory.

| Per vector of 8 cells | Operations | Their time | Measured at first | Charge |
|---|---|---|---|---|
| Fine step | 42 | 8 ns | 17 ns; 12 ns on a grid that nearly fits L2 | 1 |
| Mixed layer step, with a tenth of a column's set-up | 78 | 15 ns | 33 ns | 1.055 |
| Deep stage | 42 | 8 ns | 20 ns, and 4 ns for the vertical increments | 1.045 |

About 60% of the updates are in the mixed layer. If every kernel reached its arithmetic bound, the factor would be (0.6 x 78 + 0.4 x 42) / 42 / 1.05 = 1.44.
The charge prices a tridiagonal solve at 2 x 3/270 of an update, and it takes 21 of the fine step's 42 operations. The charge is part of stored certificates, so it stays.

## The kernels

All changes keep the bits, so stored runs need no new scheme. Gains are of a whole solve. Those with a range are medians of 15 to 21 pairs within one process, for three
states: early in a run, in winter, and with weather. The others are from separate processes, whose noise is 5%.

| Change | Gain | Kept |
|---|---|---|
| Each group's substitution follows the next group's elimination, and the arguments are copied once per row | 10% | yes |
| No masks on the first and last level of an open group; no branches in the deep stage's loop | about 2% | yes |
| Both together | 9 to 13% | |
| A group reuses the factorization of the group before last, down to its first different conductance. 54 to 92% of the levels match the previous group's. | 2 to 5% more | yes |
| Each skewed step prefetches the next row of one field | 0 to 4% alone; 7% after the reuse | yes |
| Deep stages prefetch two rows ahead; 1, 4 and 8 rows gave the same | -5 to 5% | yes |
| All of the above | 10 to 26%, more on a busier host | |
| A deep level's vertical increments are computed row by row behind the next level's last stage, with prefetches. Neither gained alone. | 8% more early in a run; 0 in winter | yes |
| No pipeline for columns of over 24 levels, whose two sets of rows exceed L1 | `imex1` had become 8 to 12% slower, and is now 5% faster | yes |
| Eliminating one level of 5 to 26 groups at a time (commit 86df5081) | 10 to 35% slower than the first change | no |
| Skewing 4, 16 or 20 steps instead of 8; strips of 10 blocks | Slower; the same; the same; slower | no |
| `-O3`, unrolling, instruction scheduling, lockstep on 2 to 4 vectors | Within the noise | no |

**Wrong guesses.** That the kernels wait for memory: a row that is solved again at once, from the cache, took 84% of the time. That the latency of the division limits the
mixed layer: the order that hides it loads and stores eight more values per vector, and loses the hardware's prefetches.

**Not tried.** Single precision needs the state as a deviation from the macro step's start, because 1,000 roundings at 16 K exceed a segment's 30 µK. That adds 10 operations, so
it would gain about 1.4 times on the mixed layer, for a second set of solvers and halo messages. It is the next step if the fine kernel gets faster.

**Result.** `ocean_heat_benchmark` gave 1.58 to 1.59, 1.49 to 1.53 and 1.42 to 1.45 for levels 5, 7 and 9 in two invocations. Early in a run the factor is about 1.7, and it is higher with weather, whose
Newton iterations repeat whole vectors for a few columns. The target of under 1.5 is thus met only by the cheaper levels. The factor was not measured again on a Zen 5.
`red-black-short` (18) and `red-black` (45) are scalar code on lists of cells, and are unchanged.

## The declared factor

The method must not depend on the machine, so the model declares the factor: 1.5 for `ocean-heat`. It enters only the single sweep's limit. The choice for a model that is not split compares
critical paths in counted work. `red-black-short`, which that choice can take as a fallback, has a factor of 17, so such a run is slower than serial without artificial cost.

Dividing the limit on a level's cost by the factor made a weather job of 50,000 steps sequential, although its true W is 1.14. The prediction had averaged a level's cost over the opening slices, which are never swept.
It now averages over the others. The opening ends where the level's CPU time is within the limit, or within 15% of its final value. An opening of up to half of the run admitted a job whose other half cost 0.27 and missed (W = 1.21), so it is a third at most.

| Predicted W on 200x200x50, before; now | AN | DN | ANW | DNW |
|---|---|---|---|---|
| 200,000 steps in 512 slices | 1.054; 1.063 | 1.080; 1.076 | 1.128; 1.124 | 1.141; 1.135, sequential |
| 50,000 in 128 | 1.073; 1.069 | 1.101; 1.082 | 1.131; 1.112 | 1.118; 1.116 |
| 25,000 in 64 | 1.110; 1.072 | 1.138; 1.088 | 1.170; 1.094 | 1.187; sequential |

Two of the twelve became sequential. The first has a predicted CPU time of 1.202.

## The limit with few slices

The first window had at least 16 slices. With a defect 20 times the predicted one, it was solved twice: 13 of 32 slices in the daily-forcing job, on 40x40x50.

| Option | Result |
|---|---|
| Every window is affordable even if all of it misses | A strict bound. But a run whose coarse work takes 0.19 of the 0.2 would end with windows of one segment, which is sequential. Not built. |
| **The expected work is affordable,** with (misses + 1) / (measurements + 1) as the share of misses | Strict for the first window. It does not bind on 32 segments while the prediction is right. |

| W | Before | With the limit | And hourly forcing predicted as weather |
|---|---|---|---|
| One year in 12 slices, with real input | 1.50 | 1.10 | |
| Daily currents and hourly forcing, 32 slices, 1 mK | 1.46 | 1.12 | 1, sequential |
| The same at 10 mK | 1.29 | not measured | 1.10, with 84% of the slices in parallel |

A table that only names the method got no sweep with two segments, so the limit applies where the service chooses or the table has `max_work_ratio`.

## The batch

| Change | Gain, of about 570 core seconds |
|---|---|
| A chain's gang of one slot waited 3 s for a further request after its last coarse solve. Releasing larger gangs too delayed the next window until another gang's task ended. | Waits between tasks fell from 28 to 10 s |
| Costly early slices are solved in sequence | W fell from 1.09 to 1.06, and with the kernels, coarse time from 79 to 52 s |
| `malloc` asks for huge pages in workers | 87% fewer page faults there. They took 4 s on this machine, and 31 s on the Zen 5. |
| The estimates share the levels' cell counts; the currents' peak is vectorized | Creating the model takes 38 to 51 ms instead of 63, in separate measurements |

What remains of the worker, besides the kernels, is about 3%: creating the model on each node that gets one of a run's tasks (1.2%), SHA-256 and checksums (0.7%), layout conversions (0.5%) and copies (0.4%).
The daemons take 4.3%. Each output must be hashed once, and the others were not worth more code.

On an idle AMD EPYC, with a new seed and alternating with 906f353, the batch took 1.16, 1.25 and 1.02 times the serial processes, against 1.34, 1.38 and 1.43. Its makespans were 52 to 55 s against 57 to 66 s;
the serial time varied from 41 to 51 s. Sequential runs took 1.00, 1.06 and 0.99, against 1.06, 1.10 and 1.18. Those figures include the other changes of this release. The medians meet the targets of 1.2 and 1.05,
and one trial of each misses. The goal of 1.05 for Parareal is below its true work of 1.09.

**Not measured:** the effect of the longer opening on one run on 512 nodes. Its simulations did not end within their 12 minutes on the busy host. For AN, the predicted chain grows from 0.066 to 0.082 of the serial work.
