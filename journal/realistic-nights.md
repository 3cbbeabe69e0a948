# Which nights does the benchmark draw, and where did they stand at the release?

The standard night has four cases with one time step, and the defaults were tuned on it. Random jobs
had shown chains up to ten times as long, so the benchmark got four more nights.

## Choices

- Each job's physics depends on the seed and its index alone, so a small night is a prefix of a large
  one. The time step is a fraction of the limit that the model states when it refuses a longer one. A
  version whose limit differs, as it may for real input, therefore gets a slightly different job.
- Real input is resampled to the night's grid, so that equal steps mean equal work.
- The zero-tolerance share is rounded up. Otherwise no night below 40 runs would have the run that
  decides the makespan. `--no-zero-tolerance` gives it an ordinary tolerance instead of removing it,
  which keeps 12.8 nodes per run.
- The plug-in's step is 3 to 50% of its limit, so that a coarse solver of 2 to 33 fine steps exists.
  This favors Parareal: a model at 90% of its limit has no longer step.

## At 0dc9f34

One trial each with seed 1, on a 32-core host that was also compiling. Every run passed its serial
check. The first five use `--runs 5 --grid 24x24x8 --steps 50000 --slices 128 --step-cost-us 2000`: 64
node processes in `sleep` mode, with a floor of 7.8 s. `plume` was built with `abi_version` 1 and run
with `--no-tile-interface`. The native night uses `--nodes 4 --runs 2 --no-zero-tolerance --grid
64x64x16 --steps 100000 --slices 256`, with a floor of 3.5 s.

| Night | Makespan, s | / floor | Scaled, h | W | Utilization | Plan / actual | Forecast / actual | Largest true error, bound |
|---|---|---|---|---|---|---|---|---|
| standard | 14.5 | 1.86 | 4.4 | 1.49 | 80% | 0.88 | 0.98 | 3.3e-6, 1.1e-4 |
| mixed | 106.0 | 13.57 | 31.8 | 1.98 | 15% | 0.95 | 0.99 | 1.4e-5, 4.4e-3 |
| mixed, no zero tolerance | 76.5 | 9.80 | 23.0 | 2.25 | 23% | 0.17 | 0.36 | 1.4e-5, 4.4e-3 |
| uneven | 86.8 | 11.11 | 26.1 | 2.52 | 23% | 0.28 | 0.37 | 2.8e-6, 9.4e-5 |
| plug-in | 29.4 | 3.76 | 8.8 | 2.47 | 66% | 0.74 | 0.87 | 6.2e-3, 8.9e-2 |
| native | 19.1 | 5.42 | 12.7 | 1.47 | 27% | 0.36 | 11.66 | 3.9e-5, 1.8e-2 |

The standard night takes 3.5 h at its full size, so this configuration adds about a quarter. The mixed
night is its zero-tolerance run. Without it, the run at 1e-5 K ends last, at W = 3.3, while `plan`
assumes 1.40 for every `ocean-heat` job with a tolerance. The native night takes 2.1 times as long as
one serial run per machine.
