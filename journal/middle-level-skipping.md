# Skipping the middle level

**Problem.** The night is 1.8 to 1.9 times sooner than with XBraid's best configuration, and the requirement
is 2. Every slice costs G + M + G + F. Where G alone is within a slice's share of the budget, 2 µK, the
middle solve and the second G are wasted.

**Decision.** Not built. It would lower W by up to 0.2, but the night by at most 2 to 5%, because the
longest chain is then the limit.

## The most that it could gain

A throw-away program measured the defects and costs of G and M on every slice of a serial run (seed 1).
An oracle then skipped the slices with the least defect per saved work, until the whole tolerance was
used. The large grid has only the first 200 slices, whose initial transient makes AN costlier than a
whole run.

| Grid | Case | Cost of G, M | W | Slices skipped | W with the oracle |
|---|---|---|---|---|---|
| 32x32x8 | DN | 0.098, 0.172 | 1.37 | 100% | 1.10 |
| | AN | 0.082, 0.181 | 1.35 | 95% | 1.11 |
| | DNW | 0.107, 0.368 | 1.58 | 10% | 1.53 |
| | ANW | 0.092, 0.386 | 1.57 | 6% | 1.54 |
| 64x64x16 | DN | 0.091, 0.157 | 1.34 | 89% | 1.12 |
| | AN | 0.074, 0.161 | 1.31 | 78% | 1.14 |
| | DNW | 0.099, 0.323 | 1.52 | 6% | 1.49 |
| | ANW | 0.083, 0.345 | 1.51 | 3% | 1.50 |
| 200x200x50 | DN | 0.082, 0.225 | 1.39 | 70% | 1.16 |
| | AN | 0.104, 0.263 | 1.47 | 48% | 1.32 |

With weather, G's defect is at least 19 µK in nine slices of ten, so nothing is gained. Those runs also have
the costliest chain: DNW takes 3.39 h alone on 32x32x8 and 3.25 h on 200x200x50, against nights of 3.45
and 3.50 h (all simulated). We had guessed that the night was limited by work. It is at both limits.

A real rule would do worse than the oracle. G's defect jumps from 1.5 to 50 µK in the slice in which the
mixed layer starts to entrain a level, so a measured defect comes too late. The model would have to
estimate it, through a new function in `model.h`.

## A shorter start

The first three coarse solves take 131, 54 and 36 s, while the cluster is nearly idle.
`--scheme coarse_solver=multirate-relaxation` takes longer first steps. With `work_ratio --grid 32 32 8
--seeds 1 2` it saved 2.5 minutes in every case, which is 1.2% of the night, and raised AN's bound by 45 µK.
Some AN runs on the large grid already use their whole budget and solve again, so the default stays.

## Why the ratio stays near 2

Let C be a run's chain and P the time of the parallel work on the run's share of the machines. XBraid
alternates the two and takes C + P. We overlap them across runs and take max(C, P) / utilization. With the
same solvers and the same W, the ratio is therefore at most twice the utilization, and only where C = P.
The default solvers are at that point: C is 2.4 to 3.2 h and P is 3.4 h.

A cheaper G would shorten the night for users and lower the ratio. Only less work than XBraid needs can
raise it. We have that on the large grid, 1.44 against 1.75, but XBraid gives its costly runs more ranks,
and its limit is then the mean chain where ours is the longest.
