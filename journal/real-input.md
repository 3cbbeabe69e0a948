# Real input: dates, masks and divergent currents

Small files with the structure of real data sets gave wrong results with exit code 0. A
`cdo ymonmean` climatology swapped summer and winter, a July initial state met January's forcing,
zeros on land halved a coastal temperature, and an insulated basin gained heat. A stored job had to
keep its exact fine solution, so every correction is an optional key or input array that the client
adds. The new keys have no valid default, because the service writes defaults into a job's digest.

## Divergent currents

Advection acts on differences, so heat changes at the rate Σ T div u. Drift of the heat content in
three insulated years of a 30 x 21 x 15 North Atlantic:

| Currents | Before | After |
|---|---|---|
| Given (MITgcm output) | +2.6% | -3.5e-11 |
| Generated | -0.29% | +1.1e-10 |

The second row was unexpected. The generated stream function is differenced without metric factors,
so it has no divergence only on a plane.

| Option | Assessment |
|---|---|
| Flux form | Not built. It conserves heat, but convergent cells grow without bound, so L = 1 fails. |
| A vertical velocity from continuity | Not built. It would keep the overturning, and is the better physics. It needs a third velocity array in every kernel and coarse solver, and still a Poisson solve for the depth-integrated flow. |
| Projection of each level in the model's `create` | Not built. It would also cover arrays uploaded through the HTTP API, but every instance would pay the cost below, against 0.05 s for the generated basin. |
| Projection in the client, passed as a potential (kept) | `serial --step 0` with random currents on 200 x 200 x 50 cells: 8.7 to 9.9 s of CPU time and about 3 s on 4 cores, against 0.5 s before. Three alternating runs on a busy machine. A batch solves once per set of currents. |

Passing the potential instead of adjusted velocities keeps the original arrays in the job, so a
continuation can replace one component. The adjustment is large: 46% of the root mean square velocity
of that North Atlantic, which is why the client reports it. The work ratios of the two examples are
unchanged, at 1.386 and 1.945.

The solver is conjugate gradients with a modified incomplete Cholesky preconditioner. It was not
tuned. A library's vectorized sums would make the job's digest depend on how the client was built.

## The time of a mean

- The centre of bounds over an even number of years lies six months from the record's month. Bounds
  over several years are now reduced to their first year.
- Records used to be moved to equal spacing. With correct centres, that still gave 14.82 °C for
  14.95 °C on 16 May, because months are unequal. The model now takes each record's time.
- Tests with files that cdo 2.1.1 wrote found what constructed files had not: `ydaymean` drops the
  bounds and stamps 29 February in another year, so the records seemed to span 2.75 years.
  `yseasmean` wrote times of -2e9 days for one series; such a file is refused.
- Monthly stamps from 1 February to 1 January, without bounds, can be starts or ends. No rule can
  decide, so there is a warning and the key `time_stamp`.

## Masks

- Applying the valid range, as CF says, removed every value of a file in kelvin with limits in
  degrees Celsius. Ignoring it, as xarray does, would admit flags such as -5. A value outside it is
  therefore kept only if it is realistic.
- Masking zeros only on the bathymetry's land would leave zeros wherever two files' coasts differ. The
  decision is made once per field instead, from the share of zeros on land and in the water.

## Large relief files

The target grid is halved until a part needs at most 2^21 source values. Averaging 13,200 x 19,680
values of a sparse file with GEBCO's axes takes 3.5 s of CPU time and 90 MB. One read would have
needed 2 GB, and was refused.
