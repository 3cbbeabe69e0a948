# The fine kernel: layout, blocking and dispatch

## Problem

The research prototype took 2.2 to 3.8 ns per cell-step on 200x200x50, but 1.0 to 1.6 on a grid that
fits in L2, so it waited for memory. It also needed AVX-512. The target was 1.5 ns from one source,
with equal bits on SSE2, AVX2 and AVX-512.

## Limits of the core

Zen 5 virtual machine, measured with loops of independent instructions: 3.1 GHz; 0.17 to 0.19 ns per
512-bit add, max or multiply; add and multiply overlap, but add shares its pipes with max and with
float-to-double conversion; 1.33 ns per division. A three-stream sum costs 0.16 ns per element in
L2, 0.29 in L3 and 0.68 in memory (35 GB/s). The 24 add-pipe operations per vector give 0.5 ns per
cell.

Timings on the benchmark's host are bimodal: the same binary on an L2-resident grid alternates between 1.0 and
1.9 ns from one process to the next, and the IMEX kernel slows down with it. We first suspected 4K
aliasing between the two buffers, but the pattern fits a busy sibling hardware thread on the host.
The figures below are minima, in ns per wet cell-step with AVX-512. Differences under 0.1 are noise.

## What each change gained

| Step | ns | Kept |
|---|---|---|
| Prototype, rows as [z][x] | 2.15 | |
| Blocks of 8 columns as [level][lane], float face velocities, no temporal blocking | 1.52 | yes |
| + time skewing, 8 steps, tiles 6 blocks wide that fit in L2 | 1.62 | no |
| + transparent huge pages | 1.15 to 1.19 | yes |
| Huge pages without time skewing | 1.48 | |
| Skewing over whole rows: 4, 8, 16 steps | 0.91, 0.81, 0.80 | 8 |
| + software prefetch of the next row into L2 | 0.88 | no |
| + also of the next 16 levels into L1 | 0.79 | no |
| + 8 additions moved to the multiply pipes as `fma(a, 1, b)` | 0.81 | no |

The wrong guess was that tiles should fit in L2. Narrow tiles restart seven hardware prefetch streams
every 19 KB, and that costs more than reading whole rows from L3. Tiles are now 16,384 cells wide, so
only grids with larger rows are split. The FMA trick gained nothing, so the add pipes are not the
only limit at 0.8 ns; the seven streams from L2 are the likely rest. We stopped at 1.6 times the
arithmetic bound, because the artificial step cost dominates every benchmark night.

## Masks

Four faces, the flux and the output each had a comparison and a mask, and their five operands did not
fit in AVX2's registers. Above the shallowest column of a group and its neighbours they change nothing,
so that part of the column now runs without them (568bae4). On an idle EPYC without AVX-512, with five
alternating invocations of each version:

| ns per wet cell-step, median (range) | Before | After |
|---|---|---|
| AVX2 | 1.82 (1.80 to 1.94) | 1.62 (1.60 to 1.67) |
| SSE2 | 4.08 (4.02 to 4.36) | 3.30 (3.15 to 3.36) |

AVX2 still misses 1.5 ns on that machine. AVX-512 has mask registers, and its gain was within the noise
of a loaded host.

## IMEX

The Thomas recurrence is bound by the latency of its division. Evaluating the horizontal terms inside
that loop hides them, and gave 142 ms per slice against the prototype's 379. Sharing the time-skewed
traversal, together with taking one multiplication out of the recurrence, gave 96 ms (1.5 ns per
update); the two were not timed apart. A column that has converged keeps its conductances while its
neighbours in the vector iterate. Otherwise the result would depend on the vector width.

## Dispatch

One file is compiled three times with different `-m` flags. The risk is that the linker picks an
AVX-512 copy of a shared inline function, such as `vector::operator[]`, for all callers. Kernels are
therefore static and flattened, and a test fails if `nm` finds a weak function in their objects.

## Setup time

Every node builds the basin for every run. A linear-time distance transform replaced the prototype's
search over all coast points and gave 51 to 63 ms. Huge pages gave 47 ms, and vectorizing the column
pass and the stream function 40 ms. The initial state stays a formula, and the two state buffers are
allocated by the first solve.

## The resulting times

`build/bin/ocean_heat_benchmark` measures the CPU time of the default job, 200 x 200 x 50 with
convection, on one core. The tables give the range of the median over three invocations, on a fully
loaded AMD EPYC (Zen 5) virtual machine. Solves cover 391 steps, layout conversion included.

| Operation | Time |
|---|---|
| Fine step, AVX-512 | 1.5 to 1.8 ns per wet cell |
| Fine step, AVX2 | 2.1 to 3.1 ns |
| Fine step, SSE2 | 4.4 to 4.9 ns |
| Building the basin | 56 to 57 ms |
| Layout conversion, once per call | 7 ms |

A coarse solver's *charge* is its counted work, which sets its artificial cost. Both columns are
relative to a fine solve.

| Solver | Charge | CPU time | CPU time / charge |
|---|---|---|---|
| `multirate` | 0.073 | 0.19 to 0.23 | 2.6 to 3.1 |
| `multirate-middle` | 0.157 | 0.37 to 0.42 | 2.4 to 2.7 |
| `imex1` | 0.089 | 0.15 to 0.16 | 1.6 to 1.8 |
| `red-black`, with restriction and interpolation | 0.001 | 0.05 | 54 to 60 |

## Cross-check

Against the prototype on 64x64x16 (ANW for 40,000 steps, DL for 4,000) and on 200x200x50 (AN, 391
steps), the fine states differ by at most 1.1e-14 K and the IMEX states by 6.4e-14 K, with equal
work. The coarsened solver differs by up to 1.2e-3 K. The likely cause is that it averages the air
temperature over wet columns only.

## Did the masks slow the coarse solvers?

Two comparisons suggested so, by up to a third. But their kernels have the same instruction counts to
within 2%, and four concurrent runs of each version gave 133 to 358 ms (before) and 155 to 342 ms (after)
for `multirate`. That is the host's bimodal timing.
