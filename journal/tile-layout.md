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
