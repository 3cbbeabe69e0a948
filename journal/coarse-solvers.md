# The coarse solver

**Problem.** With `imex1` on the chain, the standard night's mean W was about 2.5. One fine solve per
slice passes the certificate only if the jumps average under 1e-3 / 512 = 2 µK. `imex1` has a defect
of 110 to 170 µK with seasonal forcing and 2,500 to 3,200 µK with weather.

**Decision.** One second-order method with a step per level ([docs/internals/multirate.md](../docs/internals/multirate.md)),
used twice: with long steps on the chain, and with short steps as a parallel middle solver
([throughput-schedule.md](throughput-schedule.md)).

The *defect* is the mean of max|G(U) - F(U)| over sampled slices of a serial run, in µK. *Cost* is
physics cell updates relative to the fine solver. *Small* is 64x64x16 and *large* is 200x200x50. Unless
a table says otherwise, figures are from a throw-away program on seed 0, every 10th slice of the small
grid. h is a mixed layer step and H a macro step, in fine steps.

## Where the defect lives

With SSP2 (matched SSPRK(4,2), backward Euler convection) and 30 closing fine steps, case AN:

- Without convection the defect is 0.1 to 0.2 µK. With it, it is 2 to 300 µK, highest in the slices in
  which the mixed layer entrains a new level.
- It is confined to the convecting levels: 7 of 16 at most (15 of 50 on the large grid). Below them it
  is under 1 µK.
- It only halves when the step halves (table below). So it was the first-order treatment of convection,
  not the kink in the flux.

**Wrong guess:** that convection is stiff, so its error decays within a few steps and some closing fine
steps would remove it. Entraining a level into a 100 m layer takes most of a day.

| Solver | Cost (AN) | AN | DN | ANW | DNW |
|---|---|---|---|---|---|
| `imex1` | 0.087 | 168 | 106 | 3241 | 2470 |
| `imex1`, 30 closing fine steps | 0.159 | 120 | 73 | 1187 | 860 |
| SSP2 | 0.164 | 95 | 70 | 2615 | 2018 |
| SSP2, 10 closing fine steps | 0.190 | 65 | 47 | 1456 | 1085 |
| SSP2, 30 closing | 0.231 | 42 | 30 | 1002 | 722 |
| SSP2, 100 closing | 0.379 | 16 | 10 | 253 | 175 |
| SSP2 with half the step, 30 closing | 0.384 | 19 | 17 | 317 | 315 |
| SSP2 with a quarter of the step, 30 closing | 0.686 | 8 | 8 | 118 | 118 |

## Each change by itself

Each row adds to the row above. H is 98. The means include slice 10, in the initial transient.

| Change | Cost AN, DN | AN | DN | ANW | DNW |
|---|---|---|---|---|---|
| `imex1` | 0.087, 0.115 | 168 | 106 | 3241 | 2470 |
| Deep levels stepped separately, and the slice's own current strength | 0.054, 0.090 | 186 | 90 | 3610 | 1968 |
| Vertical terms nearly centred (θ = 0.6) | 0.054, 0.090 | 147 | 61 | 1101 | 482 |
| Matched θ, and Adams-Bashforth horizontal terms (half the step) | 0.083, 0.138 | 12.4 | 1.8 | 220 | 62 |
| Slope over two steps (the step is back); currents vary between stages | 0.069, 0.098 | 9.3 | 4.8 | 446 | 273 |
| Steps at most a quarter of the time to the slice's end | 0.073, 0.102 | 6.1 | 1.8 | 147 | 101 |
| An eighth instead | 0.078, 0.108 | 4.7 | 1.3 | not run | not run |

- Letting the currents vary between a deep level's stages took AN's median defect from 12 to 0.6. With
  weather it gave 18.2 to 8.7 (H = 49), and 13.8 without the shift that makes their mean exact.
- Giving every deep level its initial slope costs 0.002. Giving it only to the first one looked harmless
  on the small grid. On the large grid it was the main error: 94 against 31 (AN, H = 200), and 21.6
  against 4.0 (H = 100).
- A Courant limit per deep level instead of one short macro step: ANW's bound fell from 982 to 731 µK,
  and the middle solver's cost from 0.331 to 0.309 (product, whole run).
- Short steps at the start of a run: AN's jumps in slices 0 to 3 fell from 11,700 to 108 µK, and with
  fine steps there to 1.3. Grading twice as steeply for M and three times for G raised W from 1.28 to 1.42.
- Damping the vertical terms' second difference in time is needed for stability only near the horizontal
  limit. A constant amount nearly doubled the weather defect at h = 3 (14.7 against 8.1), so it is computed
  from the stability condition and is 0 for short steps.

## What failed or did not pay

| Option | Result |
|---|---|
| One Newton iteration | The same cost to three digits; AN 8.8 against 6.1, DN 3.7 against 1.8. |
| Shorter macro steps towards the slice's end | ANW 5.4 at a deep cost of 0.047, against 4.4 for equal steps at the same cost. Advective errors do not decay. |
| One macro step per slice on the chain | Saves 0.003 (AN) and 0.009 (DN), but damps rough errors too little: DNW's second-sweep jumps were 23 against 1.2 (with Legendre polynomials, and h = 3 against 2 in M). |
| Legendre instead of Gegenbauer polynomials | Saves 0.003 in DN; second-sweep jumps 3.3 against 1.5. |
| At least three stages | ANW 2.2 against 2.9, for a deep cost of 0.080 against 0.058: no better than a shorter step. |
| A first-order mixed layer on the chain | Cost 0.048 against 0.062, but second-sweep jumps of 6.2 against 1.5 (AN). |
| Short steps only while convection is active | Worth about 0.02 of cost (estimated). Left out for simplicity. |

Not tried: steps per region within a level, which would pay on the large advective case, where only the
boundary current is fast, but whose chain is already the shortest; and implicit horizontal solvers,
whose gain would come from pricing their sweeps as algebra.

## The large grid needs shorter steps

Settings that gave one fine solve per slice on the small grid gave jumps of 7.6 (AN), 13 (ANW) and 4.7
(DNW) in the convective seasons of the large grid. Its levels at 100 m are 15 m thick instead of 37 m.
The steps that worked on the two grids differ by about that ratio, so the limits scale with it.

| Middle solver on the large grid (product; every 20th slice to 240) | Cost | Defect |
|---|---|---|
| AN: h = 4, H = 100, end grading 16 | 0.115 | 3.0 |
| AN: h = 3, H = 100, end grading 30 | 0.145 | 2.0 |
| AN: h = 1, H = 100 | 0.279 | 1.6 |
| AN: h = 2, H = 50, end grading 40 | 0.190 | 0.9 |
| ANW: h = 2, H = 50, end grading 60 | 0.231 | 2.4 |
| ANW: h = 1, H = 50 | 0.311 | 2.0 |
| ANW: h = 2, H = 25, end grading 60 | 0.267 | 1.7 |
| DNW: h = 2, H = 50, end grading 60 | 0.236 | 1.8 |
| DNW: h = 3, H = 66, end grading 80 | 0.228 | 2.5 |

The error that depends on H lies in the mixed layer's last level, and probably comes from extrapolating
the level below it. Correcting that flux afterwards is the next thing to try.

The chain solver matters too, because the second sweep leaves (F - G)(V) - (F - G)(U). With an accurate
M and h = 9 on the chain, AN's jumps still reached 14 in winter. The chain's Courant limit of 0.43 (h = 5)
is there for that.
