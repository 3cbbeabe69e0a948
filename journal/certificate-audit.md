# Audit of the certificate and of the cost accounting

**Problem.** The promise rests on the proof in [mathematics.md](../docs/internals/mathematics.md) and on
`ocean-heat`'s L, r and range, and the headline W on what the coarse solvers report about themselves.
Each was read against the code independently of its author, and then searched at random.

**Result.** No wrong or uncertified answer was found. The gain in W is real, but W was 0.014 to 0.024
too low, and two kinds of job were far slower than the serial solve. Those three faults are fixed.

## Cost

| Question | Finding |
|---|---|
| Is every physics update charged in full? | Yes: each Newton iteration, deep stage, initial slope and repeated macro step. A deep stage pays the full price although it evaluates no convection. A test now counts the multirate solver's kernel calls independently. |
| Is algebra charged at 3/270 per pass? | **It was not.** No solver charged its tridiagonal solves, sums of stages and earlier tendencies, interpolation or set-up. A correction paid for one pass of three. |
| Does every started task count in W? | Yes, in every job of the search. A task that recurs with equal bytes counts twice, which overstates W on degenerate grids, by up to 2.3 times. Solves repeated after a failure, and hedged ones, are not in W: they lower the utilization. |
| Does a solver use information that it could not have? | No. Its result depends on the job, the state and the step index only. The step limits were tuned on the benchmark's physics, and hold on an unseen seed. |

`work_ratio --cases AN DN ANW DNW --grid 32 32 16 --seeds 901`, before and after the algebra was
charged. The error bounds are equal to the last digit, and the latency is simulated.

| Case | W before | W after | Minutes before | Minutes after |
|---|---|---|---|---|
| AN | 1.274 | 1.289 | 123 | 130 |
| DN | 1.316 | 1.332 | 164 | 173 |
| ANW | 1.465 | 1.487 | 139 | 146 |
| DNW | 1.502 | 1.526 | 190 | 200 |

Figures in other journal entries that predate `ocean-heat` version 6 lack this charge, which is about
5% of a coarse solve. These judgements remain:

- Each multirate solve finds the maxima of the coefficients again. They do not depend on the state, so
  they are priced as algebra. At the price of physics they would add about 0.02 to W (estimated).
- `red-black` counts a cell's first horizontal and first vertical update as one, as an IMEX step does.
- Tables built once per instance, samples of the scalar forcing, range checks and hashing are free, for
  the fine solver too.

## The proof against the code

| Checked | Why it holds |
|---|---|
| Rounding direction | The distance and the three operations of E move up. The budget inverts each of them downwards. |
| NaN and infinity | The distance keeps a NaN, a failed task gives NaN, and each comparison fails on it. An infinite L or r gives the budget 0. |
| Underflow and -0.0 | Only equal digests give the jump 0. A zero distance between different bytes gives the smallest subnormal. |
| Steps inside a slice | L is at least 1 and r covers the whole slice, so E bounds every prefix, the empty one too. |
| Schedules | Only `CertifiedSlice` issues a certificate. It took the frontier's jump to be 0 without looking; no schedule breaks that, and it now compares the digests. |
| L > 1 | Correct, but no test ran it from end to end. One does now. |
| ρ | Recounted in the kernel: 6 roundings for a horizontal or vertical term, 4 for the surface term. |
| S | It uses the kernel's own weights at full current, and the portable sine is clamped, so the scale never exceeds 1. Divergent currents only change nonnegative weights. |
| Range | It covers a continued state and the predecessor's steps. A NaN in that state fails the run explicitly. |
| `parareal verify` | It derives L and r from the client's own model. Only `--recompute` and `--serial` look at whether an output belongs to its start state, as documented. |

## The search

`RandomJobTest` draws grids from 1 x 1 x 1 to 20 x 12 x 20, parameters over many decades, steps near the
monotonicity limit, noisy polar input, continued states from subnormal to 1e6, slices of one step or
more, tolerances around the rounding floor, both schedules and every method. It compares every step with
the serial solve.

In 80,145 jobs no error exceeded its bound, and none failed, crashed or hung. The search is sensitive:
in 1,101 of one batch of 58,285 the error exceeded 99% of the bound. It finds r = 0 after 9 jobs, and a
maximum instead of the sum of the jumps after 5.

Another 23 jobs ran through `parareal run --in-process` and were compared at each slice's end: both
real-data examples, a model's output with divergent currents at tolerances down to 2e-8, 4,096 slices of
one step, and up to 4 million steps. All were within their bounds. A further one, the 4,096 slices with
the latency schedule, was stopped after 100 s (see below).

| Slow job | Cause | Fix | Before | After |
|---|---|---|---|---|
| Narrow land between wet cells, latency schedule | The merged grid joins those cells and is arbitrarily stiff, so one `coarsened` solve cost 4,700 fine solves. | No IMEX step is shorter than a fine step. | Worst W 5,203, and 2,601 times the serial time | 124, and 11 times |
| A single column | Every deep level averaged the forcing over every fine step. | The levels share the mean; the bits are unchanged. | `multirate` took 7.3 times the fine solver's real time | 1.2 times |

## Second audit, at f2c1d9c

The proof, the budget's inversion, S, ρ and the range were derived again from the code, and agree with
the documents. `src/scheme` is unchanged since 0.1.0 (2bae420). No fault was found.

**The kernel without masks (568bae4).** Let m be the smallest level count among a group's columns and
their four neighbours. The masks are omitted for 1 <= level < m - 1. There, the masks of the faces and
of the cell test m > level at worst, and that of the flux m > level + 1, so each selects its value. A
padding lane, a halo or a land neighbour gives m = 0. The lane count changes which levels take this
path, but no operation on a value, so the count of 6 roundings stands.

| Comparison with 0.1.0 | Cases | Different bits |
|---|---|---|
| A driver linked to each library: 1 to 27 fine and IMEX steps with SSE2, AVX2 and AVX-512 | 11,985 basins, of which 4,746 have interior levels at 8 lanes | None, between the versions or the instruction sets |
| `parareal run --in-process --raw` | Both real-data examples, the small basin, and 200 x 200 x 50 with weather; 42 states | None |

The basins were generated, flat, pitted, sloping or noisy, up to 150 x 12 x 60, and one of full size.
The states were noise, subnormal, mostly signed zeros, or had infinities; all NaNs counted as equal.
With the limit m instead of m - 1, 4,657 basins differ and 21 of the model's tests fail.

| Search | Seeds | Jobs | Above the bound |
|---|---|---|---|
| `RandomJobTest`, with `RC_PARAMS="seed=S max_success=N"` | 610071 to 610073 | 78,000 | 0 |
| The same with 18 to 41 columns, a deep floor, twice as much noisy input and states up to 1e12, so that the new path runs | 610074, 610075 | 24,000 | 0 |
| Both real-data examples against `parareal serial`: 4,001 steps, 23 slices, both schedules, tolerances from 1 to 3e-10 | | 20 | 0 |

The first two rows ran at 352641f, which has the same model and scheme. In the second, 9,599 jobs had
the latency schedule, 10,011 had a positive bound, and in 2,913 the error exceeded 99% of it.

## Third audit: segments, at 4e7b362 and 82b131d

No wrong or uncertified answer was found. Four faults cost time or liveness, and are fixed.

| Checked | Why it holds |
|---|---|
| Start states | Acceptance does not know about segments. Every slice compares its iterate's start with the accepted output, by digest or by a measured jump, so a stale iterate, a failed value or a miss can only cause another solve. After a miss, the single sweep may accept a jump inside a segment. |
| Two streams | The accepted message counts the segment states before it, and the slice solves exactly those before it measures the jump. Their interleaving changes neither bits nor work. |
| A coarse task over a segment | On four sleeping nodes, with 32 slices in segments of 8, the counted W was 1.2066, split or not. The unsplit run's traced solves took 1.2079 serial solves. |
| Stored runs | Those of 156272f list, fetch and verify, also with the deleted `coarsened` solver. Their scheme version differs, so no slice is replayed. |

| Fault | Found by | Fix |
|---|---|---|
| A slice pushed nothing before its first input message. The last segment gets none, so from its third slice on it waited for the frontier. The in-process executor and the idle-cluster replay have no such rule, and hid it. | Reading, then the simulator | A segment state counts as an input. |
| A successor could log an accepted message without a state that it had acknowledged and lost, and then demand nothing. | Reading; the stall was not reproduced | Every push has all states. |
| A sequential slice passed -1 to `views::drop`, which is undefined. | Reading | The index is a counter. |
| A hedge took a slot of its late gang, whose restart cancelled the hedge, without end or a reported stall. With member 0 hung, 40 of 64 scenarios accepted nothing in 2,000 s. | Seed 453, once the catalog had more segments | Only a result cancels a hedge. All 64 end within 640 s. |

| Search, before and after 6b4f572 | Seeds | Cases | Violations |
|---|---|---|---|
| `RandomJobTest`, about 40% with segments | 810081 to 810084 | 48,000 jobs | 0 |
| `run --in-process` against `serial` at each slice's end: six models, every method, tolerances of 0 and 1e-9 to 10 | | 698 jobs; 350 with a positive bound, 102 with an error above 99% of it | 0 |
| Simulator, after the hedge's fix and before 6b4f572 | 500 to 6,499 | 6,000 seeds | 0 |
| Local histories of 120 to 180 s on 7 to 10 nodes, the last at d22d325, now with counted work | 81 to 84 | 490 runs; 168 with `segment_slices`, of which 59 were seen split and 87 had means | 0 |

One further job of the second search was stopped after 90 s: `aquifer`, a separate program, with a sample at every step.

## Left as it is

Times are simulated from the charged work, on an idle cluster with no overhead. The first two items
were addressed later: see [serial-fallback.md](serial-fallback.md).

- A job with no time scale to gain from is slower than the serial solve, and gets no warning. With the
  default scheme and at least 30 steps per slice, 23% of the throughput jobs took over 1.5 times the
  serial time, and at most 3.0 times. The latency schedule took at most 4.3 times, and 11 times with one
  step per slice. `parareal model check` predicts a job's speed-up.
- With one step per slice the latency schedule uses all its cycles: W is 161 at 256 slices and 188 at
  2,048. The work grows linearly with the slices.
- On a single column `multirate-middle` still takes 4.2 times the fine solver's real time.
