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
and 0.34 for 702/24, and 0.56 and 0.66 for 707/24. With 8 steps and 128 segments it was 0.21 and 0.50. These jobs
still end their nights.

| Tuning night, before the last segments were shortened | 701 | 702 | 706 | 707 |
|---|---|---|---|---|
| Mean W; largest P | 1.99; 0.21 | 2.17; 0.26 | 2.30; 0.31 | 2.26; 0.27 |

In those runs, the middle solver on single slices also competed where it does not save the second fine solve. It
reached W = 10.7, and no longer competes there. On 200x200x50, job 701/2 has W = 2.21 and
P = 0.14. The rule uses no measured defect, and its solvers' predicted defects are rough fits.

## Nights on other seeds

| Mixed night, counted | 801 | 802 | 803 | 804 | 805 |
|---|---|---|---|---|---|
| Mean W; largest P | 2.10; 0.19 | 2.12; 0.21 | 2.09; 0.18 | 1.92; 0.17 | 2.31; 0.45 |
| Lower bound, h | 5.7 | 6.3 | 5.4 | 5.2 | 13.6 |

Job 805/2, a North Atlantic with convection and `dt_s` 86,600, has W = 8.0 against a predicted 4.8, so its segments
are too long. With `segment_slices = 8` it has W = 10.8 and P = 0.37. The rule was not refitted to it.

Measured once each with `benchmarks/night --grid 32x32x10 --no-splitting --no-zero-tolerance`: 512 processes on 32
cores, at 5 ms per step in `sleep` mode. Every run passed the check against the serial solve.

| Night | Host | Hours | W | Task overhead, of the slot time |
|---|---|---|---|---|
| Mixed 801, with 6 nodes killed | Otherwise idle | 8.12 | 2.10 | 7.3% |
| Mixed 801; 802 | Shared, at a load above 120 | 11.03; 11.04 | 2.10; 2.12 | 16.0%; 13.5% |
| Standard 801 | Otherwise idle | 4.96 | 1.26 | 1.7% |
| Plug-in 801, whose coarse solver allows 15 h | Shared | 18.35 | 2.19 | 2.3% |

The standard night is slower than the 3.45 h measured earlier, and its second last run ended at 4.1 h. The cause is
not known: the former scheme was not run on that host, and the simulator gives 3.39 h against the former scheme's
3.44 h, for 10 runs on 128 nodes. One such night uses about 20 cores; two at once made the clusters unreachable.

The earlier 3.45 h came from another command: `benchmarks/night --runs 10 --step-cost-us 25000 --heartbeat-interval-ms 2000
--no-splitting`. With segments, at 9cbc3ef, it gives 3.43 and 3.44 h for seeds 1 and 801, with W = 1.23 and 15 to 16% of
the slot time idle. The loss on 512 processes at 5 ms per step remains unexplained.

## Deletions

| Candidate | Outcome |
|---|---|
| `coarsened` | Deleted; cd7f66f is its last commit. `red-black-short` takes its role. |
| `reduced-chain`, `red-black` | Kept: one unsplit run takes P = 0.008, against at least 0.07 on segments. |
| `imex1` | Kept: the rule chose it for 7 of 160 jobs. |
| `textbook` | Kept as three lines: without the name, repeating a stored request is refused. |
