# Segments

**Problem.** With a jump at each of 512 slices, the single sweep's chain cost 0.17 to 0.33 of a serial solve, and
the mixed night without splitting took 17.7 h. A defect fades quickly, so a jump after 16 slices is hardly larger
than one after a single slice.

**Decision.** Correct only between [segments](../docs/internals/methods.md#segments). Unless marked, W is counted
and P, the critical path over the serial time, is simulated by `build/bin/work_ratio`, for 200,000 steps in 512 slices.

## Structure

- **One machine, owner and log per slice remain.** The certificate's arithmetic and the recovery rules are unchanged.
- **Fine outputs use a second stream of the link.** In one ordered stream, an extension of the window would wait
  behind every unfinished segment, and the window would drain. That variant was not built.
- **The single sweep's coarse task covers its segment,** which saves 15 of 16 gathers and the solver's short last
  steps. Its output still passes through each slice: a direct fetch would need the producer after it has retired.
- **The iterating methods keep one coarse task per slice,** so that a lost one never costs several fine solves.

A review found two faults that the in-process executor cannot show. A slice pushed nothing before its first
message, and the last segment gets none, so it waited for the frontier. A successor could also log an accepted
message without the states that it counts.

## The single sweep

| Cost of the chain, W - 1 | AN | DN | ANW | DNW |
|---|---|---|---|---|
| 200x200x50, seed 201, without segments | 0.18 | 0.17 | 0.33 | 0.33 |
| The same with segments and both changes below | 0.075 | 0.077 | 0.134 | 0.140 |
| Its bound, mK | 0.45 | 0.51 | 0.51 | 0.65 |
| 32x32x50, seed 1, segments alone | 0.060 | 0.084 | 0.112 | 0.126 |
| With `start_grading` divided by up to 3 | 0.054 | 0.074 | 0.116 | 0.129 |
| And `end_grading` divided by at most 2 | 0.055 | 0.075 | 0.115 | 0.128 |

The last change lowers the bound with weather by a quarter. Half of the budget stays unused, because the controller
has only 32 measurements. In mixed nights 701 and 702 on 32x32x10, 30 of 80 jobs are within the limit of 1.2, with
W from 1.03 to 1.17. One of them, with real input, turns sequential.

## Without splitting

| W / P on 32x32x10 | `multirate`, 32 segments | `red-black-short` on the full grid, 32 | 64 | On the merged grid, 32 | 64 |
|---|---|---|---|---|---|
| 701/2: Labrador Sea | 1.9 / 0.92 | 3.0 / 0.17 | 3.6 / 0.15 | 8.8 / 0.49 | 11.7 / 0.45 |
| 702/29: fast currents, 1e-5 K | 2.9 / 0.52 | 3.1 / 0.17 | 3.2 / 0.12 | | 12.3 / 0.43 |
| 702/19: strong diffusion, 1e-5 K | 3.1 / 0.61 | 3.4 / 0.26 | 3.5 / 0.22 | 2.6 / 0.12 | 3.0 / 0.08 |
| 702/24: North Pacific, `dt_s` 58,600 | 3.0 / 0.56 | | 9.0 / 0.26 | | 8.4 / 0.99 |
| 707/24: North Pacific, `dt_s` 87,300 | 4.6 / 0.33 | | 10.2 / 0.33 | | 8.3 / 1.00 |

The merged grid wins exactly where diffusion forces the full grid to repeat its updates, so the model chooses the
grid from that stability limit, and the service sees one solver. The predicted cost of `multirate` is usually
within 0.05, but up to three times too low for convection in real input. A counted excess therefore switches the
solver during the first sweep.

**Wrong guess: that shorter vertical steps cure the last class.** With 8 and 4 fine steps instead of 16, P was 0.24
and 0.34 for 702/24, and 0.56 and 0.66 for 707/24. With 8 steps and 128 segments it was 0.21 and 0.50.

| Mixed night, counted at first | 701 | 702 | 706 | 707 | 801 | 802 | 803 | 804 | 805 |
|---|---|---|---|---|---|---|---|---|---|
| Mean W | 1.99 | 2.17 | 2.30 | 2.26 | 2.10 | 2.12 | 2.09 | 1.92 | 2.31 |
| Largest P | 0.21 | 0.26 | 0.31 | 0.27 | 0.19 | 0.21 | 0.18 | 0.17 | 0.45 |

### Steps of many days

**Wrong guess: that job 805/2 had too long segments.** Its `dt_s` is 86,600, and a step of 16 days took one sample of
the weather and of the daily heat flux. A *balanced* step keeps the vertical tendency in the horizontal updates.

| W / P of `red-black-short`, segments of 16 | 805/2 | 702/24 | 801/13 | 707/24 | 801/9, `dt_s` 691 |
|---|---|---|---|---|---|
| One sample | 8.0 / 0.45 | | | | 3.2 / 0.16 |
| The mean forcing | 4.1 / 0.24 | 6.2 / 0.30 | 3.8 / 0.18 | 9.5 / 0.54 | 3.2 / 0.16 |
| And balanced | 3.5 / 0.19 | 5.0 / 0.25 | 3.3 / 0.17 | 9.4 / 0.54 | 3.7 / 0.19 |
| And segments of 8 | 4.2 / 0.14 | 6.7 / 0.20 | | | |

The balance also cost 0.6 in W at a step of 1.4 days, so it starts at a week. 707/24 gets `multirate`, and P = 0.26.

Of five new nights, **814 was stopped after 700 s, or about 20 h.** Its job 13 had convection and a merged step of 4.7
days: W = 9.9 and P = 0.83, against 4.3 and 0.15 on the full grid. Such jobs now merge only under four times the diffusion.
That raised P of jobs 812/2, 813/13 and 815/13 from at most 0.13 to 0.19, 0.18 and 0.22. Nights 901 to 920 have 19 jobs
with real input, convection, `dt_s` above 10,000 and at most 1e-3 K. Their P is 0.11 to 0.27, with a median of 0.16.

### The standard night

It took 4.96 h on 512 processes and 4.07 h when repeated, against 3.68 h on 256 and 3.43 h on 128 at 25 ms per step.

- DNW's `multirate` chain is at its stability limit, and alone takes 3.2 h. It has no slack for the delays of a host
  that the daemons fill to 80%.
- Gangs of one slot formed and dissolved along the chains, because each node applied its own transfer estimate. They
  discarded 2.8% of the slot time.
- The last run queued for 16% of its critical path. Solves inside a segment outranked the middle solves that a chain awaited.

| W / P on 32x32x10 | DNW | DN |
|---|---|---|
| `multirate`: with `multirate-middle` on single slices; alone on segments of 16 | 1.58 / 0.113 | 1.10 / 0.107 |
| Accuracy level 8 alone, on segments | 1.21 / 0.22 | 1.16 / 0.17 |
| `red-black-short` and `multirate-middle`, on single slices | 3.63 / 0.047 | |
| `red-black-short` alone, on segments | 2.64 / 0.12 | |
| `red-black-short` and two solves of level 7, on segments | 1.45 / 0.051 | 1.31 / 0.064 |

One sweep reduced the change of a start state 70 to 2,000 times, depending on the job, so each segment decides from its
measured changes when to turn from the middle solver to the fine one.

| Change, cumulative; 512 processes | Night, h |
|---|---|
| Middle solves on segments, shorter last segments and priorities by later sweeps; a chain keeps its gang of one | 3.53 |
| No such gang, which had stalled AN's first slices for 6 s each time | 3.41 |
| A gang only for solves under one delegation; unused budget spares a lone segment its further middle solve | 3.30 |

The first row's changes were not measured apart. The goal of 3.0 h is missed: W = 1.22 takes 2.85 h, the cluster fills
only after a fifth of the night, and DN's chain takes 2.95 h.

### Nights

Measured once each with `benchmarks/night --night NIGHT --seed SEED --grid 32x32x10 --no-splitting --no-zero-tolerance`:
512 processes on 32 idle cores, at 5 ms per step in `sleep` mode. Every run passed the check against the serial solve.

| Night | Commit | Hours | W |
|---|---|---|---|
| Mixed 811, 812, 813, 815, before the change for 814 | 473b526 | 5.92, 6.15, 6.15, 6.37 | 1.95, 1.94, 2.05, 1.96 |
| Mixed 811, with 6 nodes killed | 473b526 | 5.88 | 1.95 |
| Mixed 816; 814, which is now a tuning night | 388522b | 6.85; 5.57 | 2.03; 1.93 |
| Standard 801, a tuning night | 388522b | 3.29 | 1.22 |
| Plug-in 801, whose coarse solver allows 15 h | 388522b | 16.66 | 2.22 |

### What remains

- **The first choice of solvers and segments still rests on fitted defects.** Only the number of middle solves and the
  change to the fallback solver use measurements. That change can be wrong: 706/13 has W = 8.9 and P = 0.37 with it, and
  3.6 and 0.30 without.
- **Real input makes the middle solver much costlier than predicted.** On 200x200x50, 805/2 has W = 3.61 against a
  predicted 2.11, and P = 0.145. 707/24 has 5.12 against 2.31, and P = 0.10; without a middle solver, 4.03 and 0.19. A lost
  middle solve can then cost more than two fine solves.

## Against XBraid

XBraid 3.1.0 (2b7a348) ran as [before](benchmarks.md#xbraid), in one process with a virtual clock for each rank, so its times
are computed. It got our solvers and segment lengths, in blocks of one interval per rank, and for each job the best of two
levels and of three with FMG and one or two V-cycles. Its 512 ranks are divided so that the runs end together. Communication,
repeated solves and the last correction are free. The standard night uses one run of each case.

| Night | XBraid: hours, W | Ranks per run | Its largest error at a block's end, of the tolerance | Ours, measured | Ratio |
|---|---|---|---|---|---|
| Standard 801 | 5.09, 1.32 | 11 to 17 | 1% | 3.29 | 1.55 |
| Mixed 811 | 10.6, 2.03 | 4 to 99 | 8% | 5.92 | 1.79 |

The goal of 2 is missed. The new solvers and intervals also shorten XBraid's night, which was 6.5 h on 32x32x8, and
[overlap alone gains at most twice the utilization](middle-level-skipping.md#why-the-ratio-stays-near-2), here 87% and 77%.

## Deletions

| Candidate | Outcome |
|---|---|
| `coarsened` | Deleted; cd7f66f is its last commit. Its name selects `red-black-short`, so that a stored request can be repeated. |
| The middle solver on single slices, as a candidate from 128 slices on | Deleted; aac231d has it. |
| `reduced-chain`, `red-black` | Kept: AN alone takes 21.5 minutes on 200x200x50, or P = 0.012, against at least 0.04 on segments. |
| `imex1`, `windowed` | Kept: the rule chose them for 11 and 5 of the 80 jobs of nights 805 and 811. |
| `textbook` | Kept as three lines: without the name, repeating a stored request is refused. |
