# A fitted map instead of a costly chain

**Problem.** Without splitting, the `plug-in` night took 16.7 h. Its model's only coarse solver is the fine one with a longer step, at 0.03 to 0.5 of the cost,
and a chain of 0.5 takes 15 h on any number of machines.

W is the work and P the critical path on an idle cluster, both over one serial solve; g is the cost of G. `work_ratio` counts W and simulates P.
**The roofline** of a night of 40 runs on 512 slots is max(2.34 h x mean W, 30 h x largest P). With W = 1.92 that is 4.5 h, if no P exceeds 0.15.
With 32 segments, a run with three sweeps of F and g = 0.5 has P = 0.11 without any chain, and each segment that solves G on the chain adds 0.016.

## The design

A NumPy prototype drove the real `plume` solver on the 40 jobs of seed 801, on 32x32x2 and 32 segments.

| Option | Mean W | Largest P |
|---|---|---|
| The chain | 1.92 | 0.53 |
| Two parallel sweeps of G, then one least-squares fit (an earlier prototype, on 32x32x10, where the chain had 2.05) | 2.25 | 0.20 |
| F from the guess; G only where the map's estimated error is too large | 2.51 | 0.19 |
| **G from the guess; the same** | **1.95** | **0.17** |

The least-squares fit needs a barrier per sweep, messages against the chain's direction, and 64 states on one node. The chosen design sends only forward, so links,
checkpoints and replays needed no change. Its fallback is no separate mode: a segment that cannot trust the map does what Parareal does.

**Wrong guess: that F from the guess saves the pass of G.** It does where two sweeps of F are needed anyway and the modes are slow (W = 1.99 against 2.29).
But a loose tolerance then costs two F instead of one G and one F, and tight ones mostly needed a third F.

**A pair is half a state.** Its input is needed only for inner products, so a sketch of 1,021 values replaces it. Its response is float32, which the next sweep corrects.

## Its parameters

In the product, on the same 40 jobs, all forced to use the method:

| Variant | Mean W | Largest P | States per link |
|---|---|---|---|
| The earlier choice of methods | 2.18 | 0.56 | 3.3 |
| **12 pairs, errors of 0.5 tolerance / S or 1e-3 of the change, tests after 4 and 16 predictions** | **1.93** | **0.19** | 12.5 |
| 8 pairs | 1.94 | 0.19 | 11.9 |
| 0.2 tolerance / S | 1.93 | 0.21 | 12.9 |
| 2e-4; 5e-3 of the change | 1.91; 2.00 | 0.19; 0.19 | 12.9; 12.3 |
| No periodic test | 1.95 | 0.19 | 11.4 |
| A further rule: solve G where a predicted change did not shrink fourfold | 1.93 | 0.19 | 12.5 |

The last rule changed no figure, on the models below either, and was deleted. The links cost disk: admission reserves 28 states per slice instead of 10. So the
method is chosen only above g = 0.1, where the chain's P passes 0.15. Below that it gained little: W fell by 0.25 at most, and rose in 3 of 16 jobs.

## Sweeps that fit too often

**Wrong guess: that seed 801 was representative.** The first real night, seed 821, took 12.1 h. 39 runs ended within 6.2 h, but job 9 had P = 0.39. It has g = 0.5,
1e-5, little diffusion, and an outfall period of a quarter of a segment. Its second sweep fitted in over half of the segments, to spare one further sweep that costs a tenth of that time.
A sweep now accepts a larger relative error once its fits have taken a share of the serial time.

| Share; error after it | 821/9, W / P | The linear test model | A test model that no map fits |
|---|---|---|---|
| No limit | 3.04 / 0.39 | 2.67 / 0.22 | 3.86 / 0.54 |
| 0.04; 0.1 | 3.6 / 0.21 | 3.70 / 0.32 | 6.44 / 0.68 |
| 0.07; 0.1 | 3.43 / 0.29 | 2.69 / 0.22 | 6.49 / 0.70 |
| 0.1; 0.03 | 3.05 / 0.27 | 2.67 / 0.22 | 3.86 / 0.54 |
| 0.04; 0.02, and each prediction repays some of the share | 3.33 / 0.26 | 2.99 / 0.25 | 3.72 / 0.59 |
| **0.07; 0.02** | **3.26 / 0.24** | **2.64 / 0.20** | **3.86 / 0.54** |

An error of 0.1 lets a strongly nonlinear model predict, and its estimate is then too low. On the chain, that model has 2.85 / 0.52. Skipping a test near the run's end
took P of 821/9 from 0.25 to 0.21 by itself, at 0.04 and 0.1. Segments of 8 slices gave 0.51 without a limit, since 64 jumps need more accuracy.

## Nonlinear models

Ten of the harder jobs, on 32x32x2. *Reactive* multiplies the decay by 1 + 20 c. *Seasonal* varies the currents between 0.4 and 1 of their strength each year.
Both are two-line changes of `plume_solver.c`.

| Mean W / mean P / largest P | The earlier choice | Secant, without the limit | **With it** |
|---|---|---|---|
| `plume` | 2.85 / 0.36 / 0.56 | 2.21 / 0.14 / 0.19 | 2.20 / 0.14 / 0.19 |
| Reactive | 2.75 / 0.36 / 0.56 | 2.31 / 0.17 / 0.23 | 2.32 / 0.15 / 0.23 |
| Seasonal | 2.85 / 0.36 / 0.56 | 2.42 / 0.25 / 0.44 | 2.50 / 0.19 / 0.27 |

In the last column, all 30 true errors were measured, and were within their bounds.

**`ocean-heat` gains nothing.** Convection and weather change its Jacobian in every segment. On five jobs of `mixed` 811 that have a `multirate` chain, the method fell back on
that chain: W rose from 2.22 to 2.47, and the mean P from 0.17 to 0.20. So it does not compete where a model has a cheaper solver to fall back on.

## Nights

Each was measured once, on 32 node processes with 16 slots each, at 12 ms per step in `sleep` mode on 32x32x10. Other programs saturated the host. All 40 runs of each passed the check against the serial solve.

| `plug-in` seed | Code | Night | The second last run | W | Largest P |
|---|---|---|---|---|---|
| 821, then used for tuning | 3c79983e, without the limit | 12.1 h | 6.2 h | 1.92 | 0.39; 0.24 with the limit |
| 822 | a0c3fafb | **8.3 h** | 6.8 h | 2.06 | 0.26 in its last run |
| 823, by `work_ratio` alone | a0c3fafb | At least 8.7 h | At least 8.2 h | 1.92 | 0.29 |

**The target of 8 h is narrowly missed on both new seeds.** The chain alone takes 15 h for each of their last runs. Those have g = 0.5 and a tolerance of 1e-4 or less. Each of their two or three sweeps
fits about five pairs from nothing, and a later sweep starts further right, so those waits add up.

A night on 512 node processes was stopped: one kernel started thousands of sandboxes at once, and the load reached 2,000. The guess reaches every slice at the start, and each then prepares its model.

| P of the four hardest jobs | 821/9 | 822/8 | 823/8 | 823/24 | W of the model that no map fits |
|---|---|---|---|---|---|
| a0c3fafb | 0.24 | 0.26 | 0.27 | 0.29 | 3.86 |
| The frontier starts with the map that it last received | 0.24 | | 0.27 | 0.29 | |
| Any segment adopts an earlier sweep's larger map (43e1a75d) | 0.24 | 0.21 | 0.26 | 0.29 | |
| And its error factor and its share of the time | 0.24 | 0.21 | 0.24 | 0.29 | 3.42 |
| And tests after 12 and 144 predictions | 0.24 | 0.21 | 0.24 | 0.24 | 4.50 |

The last row would meet the target on these seeds, but was tuned to them and came too late for a test on others. The next step after it is free pairs: from the
third sweep on, each segment has two fine solves, whose difference needs no wait.

## The mixed night

The target was 5.3 h for seed 811, twice XBraid's speed. It is missed: the night's schemes are unchanged, and took 5.9 h at 473b526. A new measurement was stopped to free the host. Its roofline is 4.6 h by W = 1.95, and 5.6 h by the P = 0.186 of job 24.

| Attempt | Mean W | Largest P | Roofline |
|---|---|---|---|
| None | 1.95 | 0.186 | 5.6 h |
| The secant method | See above | 0.246 for job 24 | 7.4 h |
| The choice aims at P = 0.15 instead of 0.2 | 2.04 | 0.184 | 5.5 h |
| A middle solve may cost 16 fine solves instead of 2 | 1.88 | 0.194 | 5.8 h |

- Job 24 has real input, and its chain costs more than predicted. Forced on `red-black-short`, it has P = 0.16 and W = 4.0, with or without `multirate` as a middle solver.
  With that and the aim of 0.15, the roofline would be 4.8 h by W and 4.9 h by P, and 5.3 h would need a utilization of 91%, against 77% today. No rule was found that selects it without naming the job.
- Long middle solves cut W by 0.25 to 0.8 in eleven jobs, and raised it by as much in four. They are one task each, so a fault would repeat up to a segment. Solving them slice by slice,
  as the secant method solves its guess, and keeping only the gains would give W of about 1.82. That is not built.
