# Choosing each job's method

**Problem.** One default method, tuned on four cases, gave random jobs a median W of 2.2, and chains as
long as the serial solve. Gangs shorten a chain, but only one without corrections: a correction needs a
gather, two hops and a scatter in every slice.

**Decision.** A model that can be split gets the [single sweep](../docs/internals/methods.md#the-single-sweep) if its
predicted W is at most 1.5, and otherwise the sequential method. Other models get the fastest of the
correcting methods, with a reduced solver on the chain where the full-grid ones are too slow.

All figures are counted work from `build/bin/work_ratio`, for 200,000 steps in 512 slices. *Random* jobs
have the mixed night's physics and tolerances on 32x32x10, and six of each seed have real inputs. Tuning
used seed 1. The *parallel share* is that of slices accepted from a coarse start state. P is the
critical path over the serial time, simulated without gangs.

## Result on other seeds

`work_ratio --cases CASE --seeds 101 102 103`, and `--seeds 201 --grid 200 200 50 --skip-serial`.

| Case | 64x64x16: former W | Predicted | W | Least parallel share | Largest bound, true error, µK | 200x200x50: former W | Predicted | W | Parallel share |
|---|---|---|---|---|---|---|---|---|---|
| AN | 1.31 | 1.13 | 1.12 | 0.98 | 940, 29 | 1.33 | 1.14 | 1.18 | 0.96 |
| DN | 1.34 | 1.13 | 1.12 | 0.96 | 997, 43 | 1.37 | 1.14 | 1.17 | 0.95 |
| ANW | 1.51 | 1.42 | 1.37 | 0.98 | 737, 16 | 1.53 | 1.32 | 1.33 | 0.99 |
| DNW | 1.52 | 1.42 | 1.36 | 0.98 | 785, 38 | 1.57 | 1.33 | 1.33 | 0.99 |

| Random jobs, `--jobs` | Single sweep | Of these, parallel share over 0.8 | Their mean W: predicted, measured | Mean W of all |
|---|---|---|---|---|
| Seed 7 | 23 of 41 | 18 | 1.25, 1.19 | 1.11 |
| Seed 8 | 16 of 40 | 15 | 1.22, 1.23 | 1.09 |

The 18 sequential jobs of seed 7 were also run with `--scheme method=single-sweep max_work_ratio=3`. In 17 of
them W was 1.50 to 2.12, within 0.2 of the prediction. In the other, no level was predicted to fit, and
the run stayed sequential for three quarters of its slices.

## What each step taught

The controller's versions on seed 1; cells are W / parallel share. A and B are random jobs with seasonal
convection on thin levels.

| Version | AN, 64x64x16 | DN, 64x64x16 | A | B |
|---|---|---|---|---|
| Every limit scales with the level, also that after step 0 | 1.18 / 0.99 | 1.11 / 0.99 | not run | 1.30 / 0.99 |
| Short first steps on all levels; unused budget buys a cheaper level | 1.11 | not run | 1.39 / 0.75 | 1.53 / 0.66 |
| Small jumps weigh less than large ones; slower window growth | 1.11 / 0.98 | 1.20 / 0.90 | 1.25 / 0.90 | 1.19 / 0.79 |
| A saving must be worth the budget that it uses | 1.12 / 0.98 | 1.24 / 0.86 | 1.39 / 0.74 | 1.19 / 0.79 |
| Small jumps count only after N / 5, later ones weigh more, a window of N / 3, and a larger prediction for thin levels | not run | 1.12 / 0.96 | 1.17 / 0.98 | 1.24 / 0.98 |

The last row's four changes were not measured apart.

**Wrong guess: that a run's first slices predict the rest.** With long first steps their jumps are 30 to
3,000 times a slice's share, and the controller turned too accurate or sequential. With short first steps,
in summer, they are a hundredth of it, and it turned too coarse before the first winter: the second version
used the whole budget of AN and DN on 200x200x50 within a third of the run. For the same reason there is no
pilot at submission, where only the initial state exists and a real model's slice takes minutes.

The model's formula for the defect comes from a fit to 12 step scales on the jobs of seed 1. Half of the fit's
residuals were within a factor of 2.4, and nine tenths between 1/8 and 19. That suffices, because cost
grows only with the inverse square root of the defect.

**Weather has a gap between levels.** With one fine step per mixed layer step, ANW costs 0.43 and uses 0.34
of its share; with two, 0.27 and 1.4. Alternating, with the short first steps, took DNW from 1.40 to 1.29.
The later caution gave half of that back.

**Still mispredicted:** ocean-wide real data. The North Atlantic and North Pacific jobs, predicted at 1.44 to
1.50, turn sequential after 3 to 13% of their slices, with W = 1.08 to 1.14.

## Without splitting

Twenty jobs of seed 1 whose multirate solver costs over 0.4 even with long steps:

| `--scheme` | W | P | Remark |
|---|---|---|---|
| `method=windowed` | 1.5 to 4.4 | 0.21 to 0.92 | |
| The same with `coarse_solver=imex1` | 1.4 to 4.2 | 0.16 to 0.73 | |
| With `coarsened` | 2.3 to 9.4 | 0.09 to 0.59 | Two more never converged: P = 0.97 and 1.01. |
| With `red-black`, 19 jobs | 2.8 to 8.9 | 0.07 to 0.28 | Four more never converged. |
| `method=reduced-chain`, 12 jobs | 3.5 to 15 | 0.01 to 0.05 | Too much work for 12.8 nodes. |

Keeping the window open made those two converge at W = 11 and 46. Replacing `coarsened` by the cheapest
full-grid solver when the window closes gives W = 4.0 and 2.6, with P = 0.16 and 0.53, and is the default.

On the 40 jobs of seed 8 with `--no-splitting`, the mean W is 3.08 and the largest P is 0.47. That bounds the
night at 14.2 h, against a requirement of 14; the worst job of seed 1 that was run, at P = 0.58, would take 17 h. The
standard cases keep the multilevel method. A single sweep would lower the W of AN and DN to 1.12, but its
chain of 0.13 would take 3.9 h on one core.

Every slice machine still wins somewhere, so none was deleted: `reduced-chain`, with `red-black`, is the fastest
for one run without splitting.

## One run on an idle cluster

These are estimates, from a prototype's gang speed-ups of 150 for the fine solver and 26 for the multirate one.
A sequential run takes 12 minutes. AN's single sweep would take 9 minutes for its chain and 3.5 for the last
fine solve, and ANW's about 30 in all. `reduced-chain` takes 24. The latency schedule therefore chooses the sequential method. Six
minutes need a coarse solver that scales further, and gangs for the last fine solves.

## Probes of the growth bound

A flux limiter with a false L = 1 completed and verified, because no slice had two fine solves to compare.
A random perturbation disproves that bound in the first step, by a factor of 1.37. Following three
perturbations through whole slices delayed a test model's run by 5.7 fine solves. A claim of L = 1 is contradicted by growth in any
step, so such a model gets short probes and at most one long one.

Not built: a certificate that uses the surface restoring's contraction.
