# Granting slots by measured speed-up

**Problem.** An uneven night of 50 ms steps took 1.58 times its floor. Its small runs ended after 55 to 58 s and the largest after 77 s.
Shares assumed a linear speed-up, and a gang that grew in steps of under 1.5x was never compared with its earlier size.

All real nights below are `benchmarks/night --night uneven --runs 5 --nodes 64 --grid 32x32x10 --step-cost-us 50000 --steps 12500
--slices 32`, in `sleep` mode. Each figure is one trial.

## Roofline

On 8 otherwise idle cores, a gang of 30 to 45 needs 0.6 to 0.7 ms per step beyond its computation, which is 15% of the slot time. The start of the
workers takes 2% more. Perfect sharing thus gives about 1.21. If the largest run arrives late, its own steps bound the night: with seed 9907, 75 slices of
at best 0.67 s follow an arrival after 17 s, which is 1.38 even if the other runs need no slot.

**A wrong guess:** that the 1.58 was mostly scheduling. With seed 4401, the same code took 1.45 on saturated cores. 906f353 took 1.29 on idle ones. The report now
prints the host's CPU use, which exposed three trials that were believed to run on idle cores.

## What was built

| Change | Why this form |
|---|---|
| A gang's work counts at its cost ratio: members x solve time / their busy time | The first draft, 884aa80a, divided held slot time by the fastest solve. That includes waits for input, so a blocked gang would ask for more slots to leave idle. Amdahl's law has the same fixed point, and extrapolates wildly from a gang of two. |
| Small owners' weights shrink until (exchange share) x (ceded share) is 0.5% | Shares are recomputed all the time, so a weight of 2 hardly ends a run sooner: its remaining work falls with the square of the others'. It mostly postpones the largest run's slots to sizes at which they gain least. |
| `GangSizer` multiplies the gains of small steps until they add up to 1.5x | From the draft. Only its unit test measures it alone. |
| A held slot counts 5% more between runs | See the reference night below. |

Simulated nights of 5 sequential runs with costs spread 20x, 5 owners and 0.6 ms per exchange; makespan / floor for four seeds:

| Cost ratio | Limit on the weights | | | | | Mean |
|---|---|---|---|---|---|---|
| No | No | 1.293 | 1.251 | 1.233 | 1.288 | 1.266 |
| Yes | No | 1.276 | 1.395 | 1.223 | 1.300 | 1.299 |
| No | Yes | 1.305 | 1.268 | 1.206 | 1.278 | 1.264 |
| Yes | Yes | 1.268 | 1.236 | 1.187 | 1.280 | 1.243 |

Neither gains alone, which explains why the draft showed nothing. The 1.395 was not examined.

Real nights on 8 idle cores, in alternating pairs. Except with seed 4401, every answer was checked.

| Seed | 906f353 | With these changes | With the new choice of method too |
|---|---|---|---|
| 4401 | 1.288 | 1.273 | |
| 1 | 1.281 | 1.246 | |
| 7301, a single sweep | 1.462 | 1.466 | 1.301, unpaired and unchecked |
| 8802, a single sweep | 1.400; 1.359 | 1.391 | 1.245 |
| 6113 | 1.328 | | 1.267 |
| 9907, a single sweep that arrives late | 1.549 | | 1.521 |

The changes gain 1 to 5% for sequential runs, and nothing if the largest run is a single sweep. Such a night loses 7 to 12% between tasks, in 150 attempts. These jobs are now
sequential, since the choice of method counts the coarse solver's CPU time.

## Shorter parts lost

A slot that moves waits for the end of a part, and parts of 15 s are long in a night of 60 s. The commit "Shorten a gang's parts when the cluster has little work left"
makes them 1/24 of the ledger's horizon, and at least 2 s. Simulated nights of single sweeps went from 1.494, 1.535 and 1.572 to 1.495, 1.514 and 1.419, and abandoned
1% of their slot time instead of 3%. But the real night of seed 7301 went from 1.301 to 1.345, and `GangFinishesItsTasksWhileItsGrantKeepsChanging` failed. It is not in the product.

## The reference night

`parareal-simulate night --mixed --runs 40 --steps 25000 --slices 64` shows how little of its loss is scheduling:

| Nodes | Makespan / floor | Slots outside attempts | Between tasks | Attempts of chains; of segments |
|---|---|---|---|---|
| 512 x 1, before (heartbeats of 2 s) | 1.186 | 1.6% | 0.6% | 522; 376 |
| 512 x 1, after | 1.186 | 1.3% | 0.5% | 426; 398 |
| 64 x 8, before | 1.174 | 0.6% | 0.4% | 446; 389 |
| 64 x 8, after | 1.177 | 1.0% | 0.3% | 388; 412 |

Exchanges take 12%, and follow from the gangs' size alone. So the makespan is unchanged. A resize costs more on real machines than here, which is the reason to keep the wider margin:
with one owner, margins of 0, 6 and 12% gave 428, 336 and 334 resizes of chains, at equal makespans. Of the remaining attempts, 205 are the first of a segment, and a need
of 12.5 slots cannot be met without alternating between 12 and 13. A quarter fall into the first tenth of the night, in which new demands keep arriving.

## Nodes per gang

A gang now fills the nodes that it has, then takes one that suffices, and releases its lone members first. With free slots, a gang that fits one node uses one. On a full
cluster it gets whatever the others release:

| Simulated night on nodes of 8 slots | Least possible | Before | After |
|---|---|---|---|
| 16 runs on 12 nodes | 1.0 | 1.88 | 1.64 |
| 40 runs on 64 nodes | 1.85 | 3.26 | 3.27; 3.84 and 4.11 if submissions are 0.3 and 1 s apart |

The last runs to arrive collect single slots from many gangs, and keep up to 11 nodes all night. Only moving members would cure that. One design: each node derives the same target
from the ledger, by letting each gang fill the node on which it has most, and leaders move there between parts. It was not built. The simulator charges the same for every exchange, so it could
show only that design's cost.

## Short unsplit runs

40 runs of 1.2 s on 4 slots took 34.9 s with `splitting = false`, against a floor of 12 s. Their one-slot gangs left the last three slices to plain tasks, and then held the slot for 3 s in
expectation of those very slices. A gang now solves a sequential run to its end: 15.4 s, against 14.1 s with splitting. This exposed two older faults, since runs of few slices now reach a gang:
command models and large states were not kept out of it.

## A delayed grant

With these changes, simulator seed 118 replayed an old `SolveGrant` to a restarted node, which solved a slice of a complete run again. A thief that knows the slice to be saved now
waits for the lender's confirmation.
