# How are tiles laid out, and what does a model see of its gang?

## Layout

A gang runs at the pace of its most loaded member. On 200x200 columns, a tile of a 512-member gang is
about 8x8 columns, so moving one cut by one row changes its cost by 12%. The first guess, that
recursive bisection at the best single cut would be within a few percent, was wrong above 60 members.

The table gives the largest cost / speed over the mean, on the basin of `tile_layout_test.cpp`, for
equal speeds and for speeds spread 2x. Each cut may divide the members anywhere from 1:2 to 2:1. The
search tries the best few cuts of every region with at most so many members, and prunes by the best
load so far.

| Cuts tried, member limit | 16 members | 61 | 200 | 512 | CPU time for 512 |
|---|---|---|---|---|---|
| 1 | 1.022, 1.013 | 1.034, 1.027 | 1.092, 1.062 | 1.128, 1.132 | 1 ms |
| 6, 32 | 1.010, 1.008 | 1.016, 1.016 | 1.037, 1.039 | 1.066, 1.055 | 5 ms |
| 10, 32 | 1.010, 1.008 | 1.015, 1.016 | 1.037, 1.039 | 1.066, 1.052 | 4 ms |
| **8, 64** | 1.010, 1.008 | 1.013, 1.015 | 1.027, 1.029 | 1.056, 1.051 | 31 ms |
| 12, 64 | 1.010, 1.008 | 1.012, 1.015 | 1.025, 1.029 | 1.049, 1.051 | 64 ms |

A layout is computed whenever a gang forms or rebalances, so the last row's time is not worth its
0.7%. The search stops at 1.01. Tiles have on average at most 1.10 times the perimeter of a square.
The remaining 5% at 512 members would need tiles that are not rectangles, which every model would pay
for in complexity.

## Learning undeclared costs

**Problem.** The balancer explained every busy time by the member's speed. A member with a costly region
got a smaller tile, the region moved to its neighbour, and the layout changed every second slice for ever.

`CostEstimator` fits a cost factor for each of at most 4,096 blocks, and a speed for each member, to the last
12 layouts by iterative proportional fitting. One layout cannot separate the two, so five hypotheses divide
each residual differently, and the one that has best predicted new layouts is used.

The table is from a synthetic loop around `TileBalancer`: 32 solves, the mean of 8 seeds, with log-normal
noise on each busy time. A cell gives the solve time over that of a perfect balance, for all solves and for the
last 8, and the number of changes. "Corner" has half of the cost in 1/16 of the grid, and "4x" is smooth.

| Balancer | Corner; 8 members, 32x32 | Corner; 64, 200x200 | 4x; 13 | 4x and speeds 2x; 13 | Speeds 2x; 13 | Only 10% noise; 13 | 4x, moving 2% of the grid per solve; 8 |
|---|---|---|---|---|---|---|---|
| Speeds only (156272f) | 3.39, 3.34, 16 | 8.88, 9.09, 16 | 1.68, 1.66, 16 | 1.68, 1.63, 16 | 1.03, 1.01, 1.4 | 1.00, 1.00, 0 | 1.72, 1.81, 16 |
| Only the last layout | 1.69, 1.60, 19 | 1.62, 1.35, 18 | 1.07, 1.04, 6 | 1.38, 1.36, 19 | 1.02, 1.01, 1.4 | 1.03, 1.01, 2 | 1.17, 1.14, 14 |
| 12 layouts | 1.26, 1.07, 6 | 1.37, 1.08, 11 | 1.05, 1.01, 4 | 1.10, 1.02, 8 | 1.02, 1.01, 1.4 | 1.04, 1.02, 2 | 1.21, 1.19, 16 |
| Also smoothing between sweeps | 1.26, 1.08, 7 | 1.36, 1.06, 11 | 1.05, 1.01, 3 | 1.09, 1.02, 7 | 1.02, 1.01, 1.4 | 1.03, 1.02, 2 | 1.17, 1.15, 14 |
| **Also learning from split probes**, whose time and changes are not counted | 1.10, 1.07, 3 | 1.10, 1.06, 8 | 1.02, 1.01, 2 | 1.03, 1.01, 3 | 1.01, 1.01, 0.4 | 1.04, 1.03, 2 | 1.15, 1.16, 13 |

The price of reacting to a single solve is 3 to 4% under 10% noise. Nothing extrapolates a moving cost.

Wrong guesses:

- **That any large imbalance on a new layout justifies the next change at once.** Noise is measured between
  two solves on one layout, so it never was: 32 changes in 32 solves at 5% noise on 64 members. Now a change
  that did not improve the balance is followed by a second solve.
- **That forgetting old layouts on a drift helps.** It changed no column by more than 1%. A hypothesis that
  sees only two layouts took the moving case from 1.19 to 1.15.
- **That the fit always recovers.** After contradictory times it saw no better layout at a load of 2.8. A
  lasting imbalance now discards the older layouts, at doubling intervals.
- **That a decaying sum of gains suffices to confirm a change.** With a threshold above the noise, 64 members
  stayed at 1.03. A cumulative sum reaches 1.01.

## Interface

- The halo helper is a pair of function pointers in `PararealGang`. A header-only helper would have
  needed a second copy in Fortran, and a library would have ended the one-line build of a model.
- New members are appended, and the ABI version is 2. Keeping version 1 would have let a new library
  write past the info structure of an older node.
- A reduction is a butterfly of radix at most 8 for any member count: one latency for up to 8 members,
  and three for 512. A binary tree would take 18 for 512.
- `model check` forks its members before the model is first created, because an OpenMP run time does
  not survive a fork. It relays their messages through the threads of the test gang, which detects
  deadlocks and unreceived messages.
