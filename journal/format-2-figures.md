# The figures of release 156272f

These were published with their targets before the [execution redesign](execution.md) and
[segments](segments.md). "Now" means that release.

## Nights

256 node processes on one 8-core host, in `sleep` mode, with their files in memory, at commit dac3114:

    benchmarks/night --runs 20 --grid 64x64x16 --steps 25600 --slices 256 --step-cost-us 400000 \
      --heartbeat-interval-ms 3000 --night NIGHT --seed SEED

| Night | Seeds | Hours | W | Largest true error, bound | Required | Goal |
|---|---|---|---|---|---|---|
| Mixed | 701 to 705 | 2.78, 2.71, **2.85**, 2.72, 2.79 | 1.08 to 1.13 | 2.7e-3, 1.0e-1 K | 4.0 | 3.0 |
| Uneven | 711 to 715 | **3.80**, 3.02, 3.23, 3.15, 2.89 | 1.06 to 1.12 | 3.2e-3, 9.9e-2 K | 4.2 | 3.2 |
| Standard | 721, 821, 921 | 3.18, **3.21**, 3.21 | 1.24 | 1.0e-4, 1.0e-3 K | 3.2 | 2.8 |
| Plug-in | 731, 732 | **2.65**, 2.55 | 1 | 0, 0 | 4.5 | 3.0 |

Every run passed its check against the serial solve; the mixed and uneven tolerances reach 1e-1 K. All
standard runs and 44 of the 100 mixed ones used Parareal, the latter with a mean W of 1.22 where 1.28 was
predicted. The standard night **misses** its required time by 0.01 h.

| Mixed night 701, with | Hours | Change |
|---|---|---|
| `--kill-fraction 0.01` | 2.76 | -1% |
| `--pause-fraction 0.01` | 2.78 | 0% |
| `--speed-spread 2` | 2.82 | +1% |
| `--urgent --kill-fraction 0.01` | 3.16 | The urgent run takes 1.20x its idle time |

In each night with killed nodes, one run went unchecked: `verify` reached its retry timeout of 30 s while a
lost state was recomputed, which takes 40 s.

### Time against space

| Method | Option | Standard night 721 | Mixed night 701 | Plug-in night 731 |
|---|---|---|---|---|
| The default: Parareal or sequential, with gangs | | 3.18 h, W 1.24 | 2.78 h, W 1.09 | 2.65 h, W 1 |
| Sequential gangs alone | `--sequential` | 2.49 h, W 1 | 2.48 h, W 1 | |
| Parareal alone | `--no-splitting --no-zero-tolerance`, or `--no-tile-interface` | 4.55 h, W 1.57 | 17.7 h, W 3.28 | 18.5 h, W 2.49 |

The last row used 300, 80 and 100 ms per step. On this fast network, sequential gangs are the fastest. The
comparison on a slow network, and a night on 512 real machines, have not been measured with gangs.

### Against the previous release

| Standard night on 32x32x8, three seeds | 0dc9f34 | Now |
|---|---|---|
| `--runs 20 --steps 100000 --slices 256 --step-cost-us 12000`, alternately on 32 cores | 147, 146, 147 s; W 1.45 | 129, 126, 127 s; W 1.17 |
| `--runs 10 --step-cost-us 25000 --heartbeat-interval-ms 2000`, now with `--no-splitting` | 3.45, 3.45, 3.45 h | 3.45, 3.46, 3.45 h |

### Predictions

| Night | `plan` / makespan | Forecast after a quarter / makespan |
|---|---|---|
| Standard, mixed, plug-in | 0.91 to 1.04 | 0.95 to 1.06 |
| Uneven, with late arrivals that neither knows | 0.72 to 1.00 | 0.74 to 0.90 |
| Native, as below | 0.41 to 0.46 | 0.81 to 0.99 |

The last two **miss** the required 25% and 10%.

## One run on real machines

An AN run on 200x200x50 at the unscaled 540 ms per step in `spin` mode, on one-core machines whose traffic
goes through tunnels on the same core, at commit dac3114. Times include the saves.

| Measure | Result | Required | Goal |
|---|---|---|---|
| Zero tolerance on 512 nodes, the whole 30 h run | **23.2 min**, 78x | 25 min | 13 min |
| Zero tolerance on 16 nodes, 32 slices | 13.3x; 13.4x in the steady state | 12x | 14x |
| The same with speeds spread 2x | +6.8%; +2.4% in the steady state | +15% | +5% |
| The chain on a gang of 4, over 35 slices | 3.6x | 3.2x | 3.6x |
| The chain on a gang of 16, over 18 slices | 11.5x | 9x | 12x |

The zero-tolerance runs ended with the serial solve's bits. Those on 16 nodes are `benchmarks/night --config FILE
--runs 1 --case AN --seed 901 --sequential --grid 200x200x50 --steps 12500 --slices 32 --step-cost-us 540000
--cost-mode spin`. The chain's pace is its counted work over the elapsed time, with `max_gang_size`.
[The journal](gang-scheduling.md) has other sizes.

## Without artificial cost

`examples/full_size.toml`, shortened to 25,000 steps and 64 slices, against `parareal serial`:

| Cluster | Speed | Required | Goal |
|---|---|---|---|
| 4 nodes of 8 slots on one 32-core host | **2.6x, 2.9x, 3.0x** | 4x | 10x |
| 64 one-core machines | **0.8x**; 0.7x at zero tolerance | 1x | 3x |

Both **miss**. Between one-core machines a step takes about as long as one exchange, so gangs gain nothing,
and the saves cost time. The native night (`--night native --runs 2 --grid 64x64x16`) has 0.90 to 0.94 times
the speed of one serial run per machine with `--nodes 32 --steps 100000 --slices 256`, and 0.96 to 1.14 times
with `--nodes 8 --no-zero-tolerance`. Finding a gang's size costs about a second, which shows in very
short nights: 2.4 s against 1.5 s with `max_gang_size = 1`.

## Scale

Measured once each at 0dc9f34, without gangs, on one 32-core host, in `sleep` mode on 32x32x8, with one run per 5 nodes:
`benchmarks/night --nodes N --runs R --steps 50000 --slices 128 --step-cost-us 10000 --first-seed 6001`.
Each cell is the median node, with the maximum in parentheses, from `/metrics` and `/proc`.

| Nodes, runs | 64, 13 | 512, 102 | 1,000, 200 |
|---|---|---|---|
| Daemon's peak memory, MiB | 13 (14) | 14 (22) | 15 (29) |
| Sockets under load | 65 (107) | 68 (114) | 72 (119) |
| Sockets 25 s after the start | 40 (67) | 42 (77) | 63 (80) |
| Idle traffic, messages/s | 16 (17) | 16 (17) | 16 (17) |
| Idle traffic, kB/s | 3.3 (3.6) | 3.4 (3.6) | 3.3 (3.6) |
| Traffic under load without states, kB/s | 8.8 (32) | 8.9 (18) | 9.6 (19) |
| Makespan, s | 157 | 158 | 184 |
| Of which submission, s | 0.3 | 5.6 | 36 |
| Utilization | 97% | 94% | 81% |

W is 1.49, the true error at most 8.7e-6 K and the bound at most 1.6e-4 K. The 1,000 nodes overloaded the
host, whose load average reached 430; on an otherwise idle machine, that submission takes 15 s. Gossip and
the median node's memory are flat, and sockets nearly so.
**The busiest node's peak memory is not:** it grows by about 16 KiB per node, and peaks when all nodes
start at once.

## Against XBraid

This compares XBraid with Parareal without gangs, at 0dc9f34, where the standard night took 3.6 h.
XBraid 3.1 solves the same runs with the same fine and coarse solvers and the same 1-norm of the
residual. Its 512 ranks are split between the runs by case, and each run is solved in consecutive
blocks of slices. Its communication is free and it saves nothing to disk, whereas Parareal's times
include transfers, two stored copies and certificates. [The journal](benchmarks.md#xbraid)
has the configurations.

- **Two-level** is XBraid's usual iteration, with `multirate` as the coarse solver.
- **Tuned** is the best configuration found. Its driver skips the coarse correction that follows
  convergence, and it uses three levels with `multirate-middle` in the cases where that is faster.

| XBraid | Grid | Makespan | Method | W | True error, K | Parareal is sooner by |
|---|---|---|---|---|---|---|
| Tuned | 32x32x8 | 6.51, 6.53, 6.72 h | Timed, `sleep` mode | 1.46 | 3.5e-5 | **1.8x** |
| Two-level | 32x32x8 | 11.2 h | Computed | 1.58 | 2.9e-7 | 3.1x |
| Tuned | 64x64x16 | 6.66 h | Computed | 1.66 | 2.4e-5 | 1.99x |
| Two-level | 64x64x16 | 10.7 h | Computed | 1.70 | 1.4e-6 | 3.2x |
| Tuned | 200x200x50 | 6.8 h | Interpolated between two computed splits, of 7.2 and 7.3 h | 1.75 | 2.8e-5 | 1.9x |

A computed time is the critical path through the charged work of one real XBraid run per case. On the
two larger grids, Parareal's time is simulated with `--grid NX NY NZ --nodes 128 --runs 10`: 3.34 and
3.50 h. XBraid's times and that last one are from earlier commits with the same solvers.

Against XBraid's best configuration, Parareal **misses** the required 2x and the goal of 3x. The
multirate solvers are accurate enough that XBraid too needs about one fine solve per slice. What
remains is overlap: XBraid's ranks wait during each serial coarse solve, and Parareal's nodes solve
other slices meanwhile. At equal work, that gains
[at most twice the utilization](middle-level-skipping.md#why-the-ratio-stays-near-2).
