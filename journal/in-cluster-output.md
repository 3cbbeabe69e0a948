# Means and snapshots in the cluster

**Problem.** 0.8 MB of monthly means needed `fetch --every`, which repeats a whole serial solve on the client. The
target for daily samples in the cluster was at most 10% of a run without artificial cost.

## Options

Only the chosen design was built, so the costs of the others are counts, not measurements.

| Option | Cost | Verdict |
|---|---|---|
| A second solve of each accepted slice | W + 1 | No |
| Sums as a part of the state | Twice the bytes on every hop of the chain, and other digests | No |
| A running sum that passes from slice to slice | A new sequential dependency; a lost sum needs its whole month again | No |
| A second output of every fine solve | Discarded solves sample too; `fetch` downloads one sum per slice | Chosen |

The chosen one keeps tasks pure, so the existing replication, repair and recomputation apply to one more blob.

- **Tiles.** Every value is summed by itself, and the only reduction is a maximum, so a gang's bits equal the
  unsplit solve's. Integrals are linear, so the client computes them from the means; in the cluster, their order of
  summation would depend on the tiles.
- **Samples lie in the middle of their interval.** At its end, daily samples would shift a monthly mean by half a
  day: 0.02 K where the surface warms by 1.3 K a month, against a tolerance of 0.001 K.
- **The rounding bound uses the measured largest magnitude,** since a model need not declare a range of values.
- **Two files** hold means and snapshots, because cdo reads only one time axis.

## Cost

The full-size grid (200 × 200 × 50) ran 8 slices of 390 steps, and the small one (40 × 40 × 20) one year in 64
slices, at zero tolerance on 4 local nodes, without artificial cost. The host, an AMD EPYC with 32 cores, had a load
of 30 to 60. The same job took 4.6 to 10.2 s, so wall times cannot resolve 10%. The table instead gives the CPU
time of all node processes over that of the fine kernel, from `perf record`, for three alternating runs each.

| Monthly means of daily samples | CPU over kernel | Added | Wall, s | `fetch`, s | Python, s | File, MB |
|---|---|---|---|---|---|---|
| Full size, none | 1.49, 1.55, 1.53 | | 6.2 to 6.9 | 0.48 to 0.51 | 0.54 to 0.62 | 130 |
| Whole grid, float64 | 1.70, 1.65, 1.59 | 7.9% | 6.4 to 11.6 | 0.37 to 0.47 | 0.39 to 0.58 | 18 |
| Whole grid, float32 | 1.64, 1.68, 1.61 | 7.8% | 5.8 to 6.8 | 0.26 to 0.38 | 0.29 to 0.36 | 10 |
| A tenth of the grid, float32 | 1.53, 1.55, 1.58 | 1.9% | 6.2 to 11.8 | 0.17 to 0.27 | 0.18 to 0.28 | 1.2 |
| Small, none | 1.64, 1.76, 1.83 | | 2.0 to 2.5 | 0.09 to 0.18 | 0.09 to 0.20 | 17 |
| Small, whole grid, float32 | 1.71, 1.87, 1.82 | 3.4% | 2.5 to 3.1 | 0.08 to 0.11 | 0.08 to 0.10 | 1.7 |

The worst single pair, in float64, differs by 14%.

Wall times on 10 reserved cores of that host, with the default tolerance, 4 nodes and alternating runs:

| Run | Rounds | Without means, s | Whole grid, float64 | 0 to 700 m, float32 |
|---|---|---|---|---|
| Small, 64 slices | 7 | 2.0 | +3% | +1% |
| Full size, 24 slices of 390 steps, W = 1.10 | 6 | 12.9 | -2% | -5% |
| Full size, 8 such slices on one gang | 12 | 6.4 | +11% ± 4% | +11% ± 5% |

The first two rows compare medians, and the last gives the mean ratio of pairs and its standard error. So short a run
is at the target or slightly above it. A profile spreads that cost over hashing and sending the second blob, layout
conversions, and planning the tiles' moves for each call.

**A wrong guess.** `ocean-heat` converts its layout in every `advance_fine`, and a slice now takes 3.7 calls instead
of one. A model callback for samples looked necessary. In a serial profile, all conversions take 2.8% and the sums
0.7%, against the kernel's 88%, so the interface stays. The rest is hashing, encrypting and copying the second blob.

**Float32 blobs.** The first version stored float64 sums for every job, and one pair of runs gave it 10.1%. Storing
a float32 job's sums as float32 halves their storage and transfers, and takes a fifth off `fetch`. Its gain in the
nodes' CPU time is within the noise. It adds about 10⁻⁶ K to the bound.

**Left.** `fetch` downloads every slice's sums: 4.5 GB by count for 512 full-size slices in float32, of which the 46
means are 0.37 GB. Adding them up on the nodes would need a result that the client cannot check against a certificate.
