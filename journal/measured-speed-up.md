# Granting slots by measured speed-up

**Problem.** Shares assume that speed-up is linear, so the largest run of an uneven night gets its slots late. A gang that grows in steps of under 1.5x is also never compared with its earlier size.

**The draft,** which is not in the product, is the commit "Grant slots by the gangs' measured cost, and undo a gang's growth in small steps". It multiplies a run's work by its
gangs' measured slot time per unit of work. `GangSizer` multiplies the gains of small steps until they add up to 1.5x. The two changes were not measured separately.

| Night | Makespan / floor | With the draft |
|---|---|---|
| Simulated, 5 runs of 50 ms steps on 64 nodes, costs spread 12x; four seeds | 1.309, 1.285, 1.241, 1.231 | 1.314, 1.287, 1.234, 1.235 |
| The same with costs spread 60x and slower exchanges; three seeds | 1.385, 1.328, 1.230 | 1.383, 1.325, 1.236 |
| `benchmarks/night --night uneven --runs 5 --nodes 64 --grid 32x32x10 --step-cost-us 50000 --steps 12500 --slices 32 --seed 4401 --no-check`; one concurrent pair on a saturated host, against 8cbe612 | 1.412 | 1.381 |

One pair shows no gain beyond the noise. The small runs still ended after 54 to 62 s and the largest after 67 s. Part of that is intended, since an owner with little work ends up to twice
as soon; the next attempt should first measure that part. Exchanges took 18% of the slot time, which no sharing recovers.
