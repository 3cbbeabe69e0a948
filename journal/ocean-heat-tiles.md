# Splitting ocean-heat, and the multirate solver's CPU time

**Problem.** A night ended with one run's chain on one core, so the fine solver and the default coarse
solvers had to run on gangs, with equal bits for any tiles. `multirate` also took 4.4 times its charge in
CPU time on the full grid, and 5 to 8 times in an earlier measurement.

All timings are CPU time on a 32-core Zen 5 virtual machine with a load of 10 to 60, so versions were run
alternately or side by side. *Modeled* times are from `ocean_heat_gang_benchmark`: real solves on threads,
with a clock that advances by the reported work and by each message's latency and size.

## Modeled speed-ups

`build/bin/ocean_heat_gang_benchmark --solver NAME --members N...` solves 391 steps of the default job
on threads. The speed-ups below are modeled from its reported work and messages, at 540 ms per step,
2.8 ms per exchange and 500 MB/s. They omit the CPU time of messages, so they are upper limits.

| Members | 4 | 16 | 64 | 256 | 512 |
|---|---|---|---|---|---|
| `fine` | 4.0 | 15.9 | 61 (63) | 140 (166) | 221 |
| `imex1` | 3.9 | 15.7 | 60 (61) | | |
| `multirate` | 3.7 (3.9) | 14.7 (14.9) | 42 (41) | | |
| `multirate-middle` | 3.8 (3.9) | 14.5 (14.9) | 43 (40) | | |

Values in parentheses precede [moving tiles](moving-tiles.md), whose gain is the CPU time that this model omits. They
have replaced the rings and the staggered levels below. We did not compare them with deep halos on 256 real machines.

## The fine solver

A member builds a basin of its own from a window of the grid's axes, which gives the same coefficients
bit for bit. It reads the forcing from the whole basin, because a job may have hundreds of records.

**Order.** Sending the rim first and computing the interior first overlap equally at one step per
exchange. At k steps, an interior that follows the rim must stay up to 2k columns from the edge, and one
that precedes it only k. So the interior goes first. Redundant columns form a diamond, not a square,
which saves 7% of the cells of a 9 x 9 tile at k = 4.

| 512 members, 540 ms per step, 2.8 ms per exchange | k = 1 | 2 | 3 (chosen) | 4 |
|---|---|---|---|---|
| Modeled seconds per slice | 1.31 | 0.97 | 0.95 | 1.03 |
| Work, in fine steps | 391 | 482 | 580 | 684 |
| Messages per member | 1,997 | 1,253 | 881 | 687 |

Up to 64 members, k = 1 is chosen. The overlap cuts the modeled slice from 14.4 to 13.3 s on 16 members,
and from 4.4 to 3.3 s on 64.

Without artificial cost the overlap is not free: the vectors at the east and west edges are computed in
both phases. One member with a channel that does nothing, 50 levels, in µs per step, where 1/32 of an
unsplit step took 67:

| Tile | Overlap | k = 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|---|
| 50 x 25 | yes | 105 | 88 | 88 | 103 | 144 |
| 50 x 25 | no | 80 | 74 | 74 | 95 | 134 |
| 25 x 50 | no | 87 | 86 | 84 | 107 | 140 |
| 200 x 6 | no | 68 | 72 | 95 | 124 | 198 |

`tiling/cycle_planner.cpp` therefore chooses both k and whether to overlap. Its time for a masked lane is
the kernel's 1 ns. Its 0.7 ns per cell and cycle is what time skewing gains in
[fine-kernel.md](fine-kernel.md). That a message costs 6% of the latency in CPU time is an assumption.

**Not built:** swept regions, which need no redundant cells but four exchanges per tile width of steps.
For 9 x 9 tiles we estimated 2.5 ms per step, the same as with a deep halo.

**Lane masks.** Tiles need stores of part of a vector. Masking every store slowed the unsplit solver by 3
to 9%. Now only partial vectors take the masked path. Against 0dc9f34 in one process, on 200x200x50 and
64x64x16, the fine solver takes 0.99 to 1.01 of the time with AVX-512 and AVX2, and 1.03 to 1.04 with
SSE2. `imex1` takes 0.85 to 1.01. Both have that commit's bits.

### A tile's kernel against the serial one

Tiles took 2.4 times the serial kernel's CPU time in a gang, and we suspected their partial vectors. One
member with a channel that only copies shows otherwise. In ns per wet cell of the tile, packing and redundant
cells included, as the minimum of five runs in which the unsplit solver took 0.89:

| Tile | Overlap | k = 1 | 2 | 4 | 8 |
|---|---|---|---|---|---|
| 34 x 34 | no | 1.04 | 1.02 | 1.04 | 1.36 |
| 34 x 34 | yes | 1.50 | 1.45 | 1.45 | 1.67 |
| 100 x 100 | no | 1.23 | 1.24 | 1.12 | 1.08 |
| 100 x 100 | yes | 1.49 | 1.33 | 1.20 | 1.19 |
| 200 x 7 | no | 0.93 | 1.03 | 1.23 | 1.70 |

So the kernel is unchanged, and the planner no longer overlaps cheap cells on a fast network. On 28 members
of an idle host, tiles aligned to 8 columns gained 0 to 7%. Full-width strips gained nothing at k = 1 and
took 1.7 times as long at k = 2. Neither was kept.

### Rings

On one-core machines, each saved state takes 100 to 300 ms of some member's core. Overlap hides one step of
that, and then the whole gang waits. A halo of depth k would hide k steps, at 2% of redundant cells per
further step in a gang of 9. `tiling/ring_schedule.h` instead lets a tile's inner rings lead or trail its edge.
With 24 rings, that is about 10 steps of a 66 x 66 tile in each direction, without redundant work. The
trailing matters because every call must end with a level tile: only a member that has sent its halos early
leaves its neighbours slack across the end of a slice. Other ring counts were not tried.

`gang_benchmark` with spinning members on an idle 32-core host, 108 ms per step, two runs each. The pauses are
about three per slice, of 40 ms, by `SIGSTOP` on a random member.

| Milliseconds per slice | 9 members; ideal 4,680 | 16 members; ideal 2,633 |
|---|---|---|
| Overlap | 4,813, 4,842 | 2,761, 2,781 |
| Rings | 4,799, 4,806 | 2,722, 2,736 |
| Overlap, with pauses | 4,843, 4,886 | 2,804, 2,837 |
| Rings, with pauses | 4,798, 4,807 | 2,728, 2,739 |

A ring's east and west sides use one lane per vector. That is hidden within the artificial cost, so rings
are used only above 50 ns per cell. In `sleep` mode they took 26% more CPU time (one run). They also sleep
more often, and at a host load of 56 their slices were 1% faster to 16% slower. They were not timed on
one-core machines.

## The multirate solver

Each deep level used to wait for the one above, which would need 558 exchanges and 165 reductions per
slice. A prototype extrapolated both adjacent levels. We extrapolate the vertical increment instead: a
stage reads two fields instead of four, and a level depends on no other within a macro step. Unsplit, it
runs all its stages in the cache; on a gang, all levels share their exchanges.

| Cost; defect in µK | Before | After |
|---|---|---|
| AN, 64x64x16, `multirate` | 0.0724; 11.1 | 0.0724; 11.3 |
| DNW, 64x64x16, `multirate` | 0.0975; 87.3 | 0.0989; 87.3 |
| AN, 200x200x50, `multirate` | 0.0743; 24.9 | 0.0743; 24.8 |
| AN, 200x200x50, `multirate-middle` | 0.1685; 1.82 | 0.1685; 1.84 |

On 200 random jobs the chain's cost rose by 0.4% on average and 23% at most. Its defect changed by a
factor of 0.16 to 1.5, with a median of 1.00.

**Wrong guess:** that repeated macro steps are too rare to matter. Inversions are now reduced only at a
macro step's end, so a repetition costs all of it. Where winter forcing meets the initial state
(100x100x50), the cost rose from 0.38 to 0.63. Adding 1, 3, 7 extra levels after the first repetition gave
0.30. On 64x64x16 that case still costs 0.17 against 0.12.

Staggering the levels with few stages over the rounds of exchanges gains 4% on 64 members, and 0.5% on 16
(modeled). Deep halos were not built for this solver: the mixed layer would send four fields instead of one.

### CPU time over charge, on the full grid

| Change | `multirate` | Kept |
|---|---|---|
| Before | 4.4 | |
| A row kernel for deep levels, time skewing, no basin per level, reused memory | 2.4 to 2.5 | yes |
| The same with 1, 2, 4, 16 skewed steps of the mixed layer instead of 8 | 4.3, 3.4, 2.8, 2.4 | no |
| The same with new memory for each solve | 2.8 to 2.9 | no |
| No masks at interior levels of the implicit kernels | within the noise; `imex1` gains 10% with AVX2 | yes |
| Software prefetch in the mixed layer | 2.5 to 2.7 | no |
| Strips of 700 to 1,800 cells, which fit in L2 | 2.5 to 3.1, against 2.2 in that run | no |

The goal was 1.5. The mixed layer takes about 60% of the time, the deep stages 23%, and conversions and
vertical increments the rest. An implicit update has 144 instructions against the fine kernel's 57, and 35
operations on the add pipes against 24, but is charged 1.06. Deep levels with two stages per macro step
wait for memory. We estimate this method's roofline at 1.7.

### Inversions at the last face

We hoped to treat convection explicitly at the deepest faces, where thick levels make it slow. That would
gain nothing: in `examples/north_atlantic.toml`, each of the 19 faces has an inversion somewhere, in the
first slice and after a year. At the deepest eight, fewer than 100 of 4,510 columns have one. The cure is
a mixed depth per region, which is not built.
