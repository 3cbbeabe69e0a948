# Benchmark runs

[docs/performance.md](../docs/performance.md) states the figures. These are the runs behind them. The
hosts have 32 AMD EPYC cores and 125 GiB. Unless noted: 512 node processes, 32x32x8, 5 ms per step in
`sleep` mode, files on `/dev/shm`. Every run passed `verify --serial`. No seed from 5001 up was used
for tuning.

## Placement by cycles, the bypass and 16 voters: c379c29

These are the figures of the manual. E and F are fresh, idle machines (CPU family 25), and the rows of each
were interleaved. The three values are for first seeds 5001, 11001 and 11101; the last two were new.
Faults came after 42 to 43 s. For each seed, the 40 trajectories have the same digests in every row but
`baseline`. W is 1.428 to 1.430, the true error 1.21e-5 K and the bound at most 4.85e-4 K; for `baseline`,
2.40, 1.28e-4 K and 9.92e-4 K.

| Machine | Commit | Options | Makespans, s | Utilization, % |
|---|---|---|---|---|
| E | 268a2fb (`baseline`) | none | 212.2, 210.1, 212.4 | 88.4, 89.3, 88.4 |
| E | c379c29 | none | 119.0, 121.4, 120.3 | 93.9, 91.9, 92.8 |
| E | c379c29 | `--kill-fraction 0.01` | 120.4, 118.7, 118.8 | 92.8, 94.0, 94.0 |
| E | c379c29 | `--pause-fraction 0.01` | 119.0, 118.5, 118.6 | 93.9, 94.2, 94.2 |
| E | c379c29 | `--speed-spread 2` | 120.2, 118.1, 121.3 | 92.9, 94.4, 92.1 |
| E | c379c29 | `--urgent latency` | 122.2, 122.3, 122.4 | 91.4, 91.2, 91.2 |
| F | f0fd388 | none | 118.5, 117.9, 117.8 | 94.2, 94.6, 94.7 |
| F | c379c29 | none | 118.7, 117.6, 117.9 | 94.1, 94.8, 94.7 |

- **E's standard nights are a lenient reference.** In each, one run ended 1.0 to 3.3 s after all others, as in
  two nights with uneven speeds. No trace was taken. We took it for a regression, but F shows none. Against
  F's mean, the slowest nights with killed, paused and uneven nodes cost 2.0, 0.8 and 2.7%.
- The urgent latency run took 9.28, 9.21 and 9.14 s, against 9.21, 9.13 and 9.01 s when idle.
- The hypervisor took 255 CPU-seconds from the second `baseline` night, 67 from E's second standard night,
  and at most 35 from any other.

The other runs were on D (below), which was not steady: the last column has the CPU-seconds that the
hypervisor took. The three jobs that cannot gain ran beside the first six rows.

| Job | Nodes | Seconds | Notes | Stolen |
|---|---|---|---|---|
| Standard night | 512 | 120.2 | | 352 |
| `--owners 5` | 512 | 124.9 | | 775 |
| `--urgent` | 512 | 124.0 | The run takes 93.2 s, and 90.0 s when idle | 434 |
| AN alone | 512 | 93.1 | Chain 88.7%, solves 2.5%, transfers 8.6% | 42 |
| The same, latency schedule | 512 | 93.6 | Chain 73.5%, solves 25.2%, transfers 1.3% | 228 |
| 102 runs of 50,000 steps | 512 | 158.0 | 5.6 s submit; other work used 8 cores at first | 576 |
| 200 such runs | 1,000 | 183.9 | 36.2 s submit; up to 2 takeovers on a node | 781 |
| 13 such runs | 64 | 156.9 | | 51 |
| `--owners 5`, again | 512 | 119.7 | | 154 |
| AN, zero tolerance | 16 | 1004 | Serial: 1000 s | |
| `lorenz96` | 16 | 803.7 | Serial: 800 s | |
| ANW, 1e-7 K, `coarsened` | 32 | 805.7 | Serial: 800 s | |

- **Submission on 1,000 nodes took 36 s instead of 15.5 s**, which explains that night's 19 s more. `cluster up`
  was slower too, 24 s against 16 s. That was the host's load: alternating on an idle machine, the submission
  alone took 25.5, 15.8 and 16.0 s at f0fd388, and 14.9, 15.0 and 15.2 s at 273754b.
- `submit` took 54, 52 and 86 ms for the small job and 351, 362 and 324 ms for the full-size one, beside five
  busy cores.
- The simulated nights took 3.480 h with 512 nodes, and 3.512, 3.503 and 3.506 h with killed, paused and uneven
  nodes; with 128, 3.444, 3.463, 3.468 and 3.464 h, and 3.343 h on 64x64x16.
- Not repeated: XBraid, the simulated night on the full grid, and the latency schedule's table, which does not
  run the protocol. Its row for AN on 64x64x16 with seed 0 was repeated and is unchanged.

## After release 0.1.0: f2c1d9c and 1ad9e1a

The manual keeps these runs' kernel and fetch figures. Between the two commits, only fsync IDs, the choice of a random
request ID and the header of the member file changed. A, B and C are fresh, idle machines (CPU family 25).
D (family 26, Zen 5) gave the nights 30 cores, and ran up to four simulations at idle priority and 64
sleeping nodes beside most of them. Every night has `--first-seed 5001`, W 1.430, a true
error of 1.21e-5 K and a bound of 4.80e-4 K, except `baseline`: 2.401, 1.28e-4 K and 9.86e-4 K. On A, B
and D, the rows of a machine were interleaved. Faults came after 42 to 43 s.

| Machine | Commit | Options | Makespans in order, s | Utilization, % |
|---|---|---|---|---|
| A | 268a2fb (`baseline`) | none | 212.7, 214.4, 214.5 | 88.2, 87.5, 87.4 |
| A | f2c1d9c | none | 117.9, 117.9, 117.8 | 94.7, 94.8, 94.8 |
| A | f2c1d9c | `--kill-fraction 0.01` | 122.3, 118.6, 119.0 | 91.3, 94.2, 93.9 |
| B | 2bae420 (0.1.0) | `--speed-spread 2` | 124.0, 123.2, 122.7 | 90.1, 90.7, 91.0 |
| B | 1ad9e1a | `--speed-spread 2` | 118.7, 121.1, 118.4 | 94.1, 92.2, 94.3 |
| B | 1ad9e1a | none | 118.1, 117.9, 117.8 | 94.5, 94.7, 94.8 |
| C | 1ad9e1a | `--urgent latency` | 122.7, 125.4, 122.4 | 91.1, 89.1, 91.3 |
| D | 1ad9e1a | none | 117.9, 117.6, 118.2 | 94.7, 95.0, 94.5 |
| D | 1ad9e1a | `--pause-fraction 0.01` | 121.2, 120.7, 123.2 | 92.2, 92.5, 90.7 |
| D | 1ad9e1a | `--kill-fraction 0.01` | 124.8 | 89.5 |
| D | 1ad9e1a | `--speed-spread 2` | 118.3 | 94.4 |
| D | 1ad9e1a | `--owners 5` | 118.7; the first run ends at 113.8 | 94.1 |
| D | 1ad9e1a | `--urgent` | 121.1 | 92.2 |
| D | 1ad9e1a | `--urgent latency` | 122.6 | 91.1 |

- **Uneven speeds** cost under 1% in three nights of four. The median night is 3.7% shorter than 0.1.0's.
- **Faults vary more than one sample showed.** The earlier +0.6% for killed nodes equals the best of these
  four, and the worst is 5.9%, above the required 5%. The failure timeout is 5% of this night, so one
  timeout on the longest chain would explain it, but no trace was taken. An undisturbed night just
  after the worst one took 118.2 s, so the host was not slow. A small job overlapped part of that worst night.
- **The urgent latency run** took 10.9, 10.3 and 10.3 s on C, against 9.2, 9.1 and 9.0 s when idle, and
  9.8 against 8.4 s on D. All four miss the goal of 1.1x, which the one sample at 83eb031 met. Whether
  that is a regression or a fortunate sample was not measured. The urgent throughput run took 88.2
  against 87.8 s.
- The hypervisor took 83 CPU-seconds from B's first night and 57 from C's first, and at most 23 from any other.
- `scripts/demo` passed on A before anything else had run there, in 138 s with its packages and build.

The other runs, all on D and at 1ad9e1a unless noted:

| Job | Nodes | Seconds | Serial, s | W | Notes |
|---|---|---|---|---|---|
| AN alone | 512 | 90.6 | 1000 | 1.34 | Chain 90.9%, solves 2.5%, transfers 6.3% |
| The same, latency schedule, at the same time | 512 | 92.4 | 12000 | 2.42 | Chain 73.9%, solves 25.4%, transfers 0.7% |
| AN, zero tolerance | 16 | 1001.5 | 1000 | 1.00 | 1001.9 s at f2c1d9c |
| `lorenz96`, 40 variables | 16 | 801.5 | 800 | 1.00 | 801.8 s at f2c1d9c |
| ANW, 1e-7 K, `coarsened` | 32 | 802.3 | 800 | 1.50 | 0.1.0 also has W 1.50; the 9.78 below predates it |
| 13 runs of 50,000 steps | 64 | 156.8 | 500 | 1.49 | At f2c1d9c, on a busy host |
| 102 such runs | 512 | 159.1, 158.6 | 500 | 1.49 | The hypervisor took 713 and 407 CPU-seconds |
| 200 such runs | 1,000 | 164.8, of which 15.5 submit | 500 | 1.49 | |

- Every simulated night and forecast printed the same bytes at both commits. With 512 nodes they took
  3.480 h, and 3.503, 3.499 and 3.513 h with killed, paused and uneven nodes; with 128, 3.450, 3.467,
  3.472 and 3.461 h.
- The client's full-size `trace` and `verify --serial` (true error 2.07e-5 K, bound 8.04e-4 K) are from
  f2c1d9c on a busy host.
- **The kernel's figures are slower than those of 0.1.0's manual** (AVX-512 0.87 to 1.49 ns, layout
  conversion 4 to 5 ms, `coarsened` 20 ms), and D itself varies as much. One more invocation, beside
  0.1.0's executable, gave 1.72 against 1.73 ns, 8.5 against 4.4 ms and 34 against 34 ms. The multirate
  solvers took 24 to 39% longer than 0.1.0's in that pair. Three more of each at once gave 216 to 453
  against 176 to 315 ms for `multirate`, 421 to 465 against 339 to 461 ms for `multirate-middle`, and 1.78
  to 1.87 against 1.23 to 1.89 ns for AVX-512. The ranges overlap, but a slowdown is not ruled out.

## Before release 0.1.0

### Against `baseline`, alternately, on an idle host

| Commit | First seed | Makespan, s | Scaled, h | W | Utilization | True error, K | Bound, K |
|---|---|---|---|---|---|---|---|
| 268a2fb | 5001 | 210.7 | 6.32 | 2.401 | 89.0% | 1.28e-4 | 9.86e-4 |
| a448666 | 5001 | 116.6 | 3.50 | 1.409 | 94.4% | 1.21e-5 | 4.80e-4 |
| 268a2fb | 5101 | 213.9 | 6.42 | 2.401 | 87.7% | 1.28e-4 | 9.94e-4 |
| a448666 | 5101 | 118.0 | 3.54 | 1.409 | 93.2% | 1.21e-5 | 4.74e-4 |
| 268a2fb | 5201 | 212.7 | 6.38 | 2.403 | 88.3% | 1.28e-4 | 9.81e-4 |
| a448666 | 5201 | 117.3 | 3.52 | 1.409 | 93.8% | 1.21e-5 | 4.61e-4 |

Both commits predate 7785d86, which charges the coarse solvers' own algebra and raises W to 1.430. A
night keeps about 45% of the host's CPU busy.

### Disturbed nights and single runs, on an idle host

All with `--first-seed 5001`. In every night W is 1.430 (DN 1.36, AN 1.34, DNW 1.58, ANW 1.57), the
true error 1.21e-5 K and the bound 4.80e-4 K. Faults came after 42 to 43 s.

| Options | 83eb031: seconds, utilization | 6de91bb: seconds, utilization |
|---|---|---|
| none | 118.7, 94.1% | 118.6, 94.2% |
| `--kill-fraction 0.01` | 119.4, 93.6% | |
| `--pause-fraction 0.01` | 121.0, 92.3% | 120.7, 92.6% |
| `--speed-spread 2` | 122.4, 91.3% | 123.4, 90.5% |
| `--owners 5` | | 122.2, 91.4%; the first run ends at 108.1 |
| `--urgent` | | 122.2, 91.4%; the run takes 89.0, and 88.0 when idle |
| `--urgent latency` | 122.7, 91.0%; the run takes 10.0, and 9.2 when idle | |

These have one or two samples instead of three. The two undisturbed nights lost 114 and 38 CPU-seconds
of about 2,400 to the hypervisor, and the others under 5, so the percentages may be slightly low.

One AN run alone on 512 nodes, at 83eb031, with both clusters on the host at once:

| Schedule | Step cost | Seconds | Chain | Solves | Transfers | Queueing |
|---|---|---|---|---|---|---|
| throughput | 5 ms | 92.1 | 89.4% | 2.5% | 7.9% | 0.2% |
| latency | 60 ms | 92.6 | 73.8% | 25.4% | 0.8% | 0.0% |

### On a busy host, at b33c065

Other work kept the load average above 60. The simulated night took 3.59 h at this commit.

| Job | Nodes | Seconds | Serial, s | W |
|---|---|---|---|---|
| AN, zero tolerance | 16 | 1002.5 | 1000 | 1.00 |
| The same, latency schedule | 16 | 1002.7 | 1000 | 1.00 |
| `lorenz96`, 40 variables | 16 | 802.3 | 800 | 1.00 |
| ANW, 1e-7 K, `coarsened` | 32 | 806.7 | 800 | 9.78 |
| The same, `method = "windowed"` | 32 | 803.9 | 800 | 1.50 |
| 13 runs of 50,000 steps | 64 | 158.1 | 500 | 1.49 |
| 102 such runs | 512 | 157.8 | 500 | 1.49 |
| 200 such runs | 1,000 | 171.3, of which 21.7 submit | 500 | 1.49 |

## XBraid

A driver outside the repository calls this project's `ocean-heat` solvers from an unmodified XBraid
3.1.0, with F-relaxation, the first down-cycle skipped, the maximum norm in space and the 1-norm in
time. It was linked with a448666 for the first table and b33c065 for the rest.

- A slice is two steps of the finest level, or four with three levels, where `multirate-middle` takes
  half slices.
- A repeated coarse solve of the same input is cached and free. There is no final output sweep.
- Block tolerances follow a budget of which a share is available upfront (0.1, 0.5 and 0.9 were tried).
- Once the residual has converged, the tuned driver returns cached coarse results. This skips the last
  correction, and needs XBraid's internal `_braid_GetRNorm`.
- Each rank keeps a virtual clock of charged work, which messages and reductions advance to their
  maximum. That is the computed time; it does not depend on the host's load.
- A run's time is about a / ranks + its chains, so one wave of 40 runs beats several waves.

The first search, with 13 ranks on 32x32x8. Each cell has the best computed hours, and their block size
among 13, 26, 52, 104 and 512 (no blocks). Searches did not check answers; the chosen configurations did.

| Configuration | AN | DN | ANW | DNW |
|---|---|---|---|---|
| `multirate-middle` | 7.50 (52) | 7.21 (52) | 13.38 (13) | 12.87 (13) |
| `multirate` | 5.22 (13) | 5.08 (52) | 9.47 (13) | 10.18 (13) |
| `multirate`, no blocks | 9.19 (512) | 5.08 (512) | 9.75 (512) | 10.65 (512) |
| three levels, V-cycles | 6.03 (13) | 5.54 (104) | 11.88 (13) | 12.45 (13) |
| `imex1` | 9.59 (13) | 10.83 (13) | 13.88 (13) | 13.80 (13) |
| three levels, FMG | 5.81 (13) | 6.31 (13) | 7.16 (13) | 7.57 (13) |
| `multirate`, last correction kept | 7.52 (26) | 7.66 (13) | 11.66 (13) | 12.75 (13) |
| `multirate`, last correction kept, no blocks | 11.47 (512) | 7.84 (512) | 12.31 (512) | 13.65 (512) |

Ranks per run on 32x32x8, as `ranks: hours` at the best block size:

| Case | Configuration | Computed |
|---|---|---|
| AN | `multirate` | 8: 6.88, 9: 6.39, 10: 5.98, 11: 5.84 |
| AN | three levels, FMG | 8: 8.21, 9: 7.57, 10: 7.06, 11: 6.64 |
| DN | `multirate` | 8: 6.70, 9: 6.26, 10: 5.94, 11: 5.67 |
| DN | three levels, FMG | 8: 8.73, 9: 8.08, 10: 7.58, 11: 7.16 |
| ANW | three levels, FMG | 16: 6.53, 17: 6.33, 18: 6.12, 19: 5.93, 20: 5.80, 21: 5.65 |
| ANW | `multirate` | 19: 8.33 |
| DNW | three levels, FMG | 16: 6.96, 17: 6.76, 18: 6.54, 19: 6.36, 20: 6.23, 21: 6.08 |
| DNW | `multirate` | 19: 9.19 |

The timed nights ran all 40 runs at once on 512 ranks: AN on 10 (`multirate`, blocks of 10), DN on 9
(`multirate`, 36), ANW on 18 and DNW on 20 (three levels, FMG, one slice per rank). Waiting ranks poll
each millisecond, and the host was not idle, which adds up to 4% to the computed time.

| First seed | Timed, h | Computed, h | W | True error, K | Sum of residuals, K |
|---|---|---|---|---|---|
| 5001 | 6.72 | 6.68 | 1.463 | 2.4e-5 | 9.7e-4 |
| 5101 | 6.51 | 6.26 | 1.463 | 2.4e-5 | 9.6e-4 |
| 5201 | 6.53 | 6.26 | 1.462 | 3.5e-5 | 9.6e-4 |

The other grids and the two-level nights, with one slice per rank in each block. Rows with an error are
the chosen splits, which were extrapolated from the rows with 13 ranks and then run.

| Grid | Case | Configuration | Ranks | Fine sweeps | W | Computed, h | True error, K |
|---|---|---|---|---|---|---|---|
| 64x64x16 | DN | `multirate` | 13 | 1.20 | 1.31 | 6.02 |  |
| 64x64x16 | AN | `multirate` | 13 | 1.36 | 1.45 | 6.07 |  |
| 64x64x16 | ANW | `multirate` | 13 | 2.00 | 2.16 | 9.38 |  |
| 64x64x16 | AN | three levels, FMG | 13 | 1.00 | 1.51 | 5.60 |  |
| 64x64x16 | DNW | `multirate` | 13 | 2.00 | 2.19 | 10.28 |  |
| 64x64x16 | DN | three levels, FMG | 13 | 1.00 | 1.55 | 6.19 |  |
| 64x64x16 | ANW | three levels, FMG | 13 | 1.23 | 2.29 | 8.22 |  |
| 64x64x16 | DNW | three levels, FMG | 13 | 1.03 | 1.95 | 7.44 |  |
| 64x64x16 | AN | `multirate`, last correction kept | 13 | 1.36 | 1.52 | 8.01 |  |
| 64x64x16 | DN | `multirate`, last correction kept | 13 | 1.20 | 1.39 | 8.47 |  |
| 64x64x16 | ANW | `multirate`, last correction kept | 13 | 2.00 | 2.23 | 11.46 |  |
| 64x64x16 | DNW | `multirate`, last correction kept | 13 | 2.00 | 2.27 | 12.75 |  |
| 64x64x16 | DN | `multirate` | 10 | 1.16 | 1.26 | 6.58 | 1.8e-05 |
| 64x64x16 | AN | three levels, FMG | 10 | 1.00 | 1.50 | 6.62 | 2.4e-05 |
| 64x64x16 | DNW | three levels, FMG | 16 | 1.03 | 1.96 | 6.66 | 4.1e-06 |
| 64x64x16 | ANW | three levels, FMG | 19 | 1.22 | 2.30 | 6.59 | 1.1e-05 |
| 64x64x16 | AN | `multirate`, last correction kept | 8 | 1.31 | 1.47 | 9.56 | 1.2e-07 |
| 64x64x16 | DN | `multirate`, last correction kept | 8 | 1.14 | 1.32 | 9.67 | 1.4e-06 |
| 64x64x16 | ANW | `multirate`, last correction kept | 17 | 2.00 | 2.23 | 10.49 | 4.3e-07 |
| 64x64x16 | DNW | `multirate`, last correction kept | 27 | 2.00 | 2.28 | 10.72 | 5.7e-07 |
| 32x32x8 | DN | `multirate`, last correction kept | 13 | 1.00 | 1.19 | 7.95 |  |
| 32x32x8 | AN | `multirate`, last correction kept | 13 | 1.13 | 1.29 | 7.57 |  |
| 32x32x8 | ANW | `multirate`, last correction kept | 13 | 1.97 | 2.22 | 12.04 |  |
| 32x32x8 | DNW | `multirate`, last correction kept | 13 | 1.94 | 2.23 | 13.12 |  |
| 32x32x8 | DN | `multirate`, last correction kept | 7 | 1.01 | 1.20 | 9.82 | 2.6e-07 |
| 32x32x8 | AN | `multirate`, last correction kept | 6 | 1.08 | 1.24 | 10.05 | 2.9e-07 |
| 32x32x8 | ANW | `multirate`, last correction kept | 19 | 1.96 | 2.22 | 10.76 | 7.8e-08 |
| 32x32x8 | DNW | `multirate`, last correction kept | 30 | 2.00 | 2.31 | 11.23 | 1.9e-07 |
| 200x200x50 | AN | `multirate` | 13 | 1.59 | 1.72 | 7.33 |  |
| 200x200x50 | AN | three levels, FMG | 13 | 1.00 | 1.57 | 5.90 |  |
| 200x200x50 | ANW | three levels, FMG | 13 | 1.03 | 2.09 | 7.92 |  |

The full grid, with three levels and FMG unless noted, and the solvers of 2bae420:

| Case | Seed | Ranks | Fine sweeps | W | Computed, h | True error, K |
|---|---|---|---|---|---|---|
| AN | 5001 | 10; 11 | 1.00 | 1.57 | 6.97; 6.55 | 2.8e-5 |
| DN | 5001; 5002 | 10; 12 | 1.00 | 1.63 | 7.21; 6.42 | 1.4e-6 |
| DN, two levels | 5001 | 10 | 1.43 | 1.55 | 7.66 | |
| ANW | 5001; 5003 | 18; 15 | 1.07; 1.03 | 2.00; 2.10 | 6.08; 7.33 | 2.7e-5 |
| DNW | 5001; 5005 | 17; 15 | 1.00 | 1.91 | 6.36; 6.78 | 7.8e-7 |

The first and the second values are two splits of 512 ranks, with nights of 7.21 and 7.33 h. Neither is
balanced, and interpolating in 1 / ranks gives about 6.8 h. Our simulated night on that grid took 3.496,
3.503 and 3.495 h with cluster seeds 0 to 2, at W = 1.444 (f2c1d9c).
[middle-level-skipping.md](middle-level-skipping.md) explains why the ratio stays just under 2.

A wrong guess: with `imex1` XBraid needs several sweeps, and we expected it to need them with any coarse
solver. The multirate solvers remove most of its work as they remove ours.
