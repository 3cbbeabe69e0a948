# input-9: uploaded currents destroyed heat, and two warnings hid another problem

These were documented limits. An independent test of the NetCDF connector, run by a model, measured them.

| How it showed | Cause | Fix |
|---|---|---|
| An uploaded current cooled an insulated basin by 2.3 K in 30 days. | Only the client removes divergence. | The admitting node refuses divergent currents without `velocity_potential`. |
| A uniform current was removed completely. | The walls block it, and the model has no vertical velocity. | A change of over 90% needs `allow_adjustment`. |
| An ensemble over `dx_m` had equal members. | The inputs give the grid. | Varying a key without effect is refused. |

Adjusting uploaded currents on the node was rejected: the potential is an input, so it is part of the job's identity. Refusing a
change of over 90% without a key was tried, and refused 14 existing tests with small closed basins, as it would such jobs of users.

A smaller change still gives only a warning. A plausible jet between walls changes by 70%, and keeping it needs a vertical velocity.
A lower limit would refuse such jobs, which are accepted today, and would not apply their currents either.

The first fix skipped every job with a `first_step`, which may continue an older run. Now only a job with its predecessor's
currents, potential and boundary is exempt. The worker does not know the predecessor, so it reports the divergence and the endpoint decides.

Cost: the admitting node reads every record of uploaded currents once. `tests/netcdf/test_ocean_job_checks.py` shows each case.

## A continuation that closes an edge

An independent test of the NetCDF connector, run by a model, found a continuation that removed 99.9% of its inherited currents with only a warning.
The limit of 90% applied only to a job file with a velocity input, but new `edges` also change the adjustment. It now applies
whenever the potential differs from the inherited one. Cost: such a continuation must repeat a velocity input with `allow_adjustment`.
`test_closing_an_edge_that_inherited_currents_cross_needs_allow_adjustment` shows it.

## A potential of other currents

An independent test of the NetCDF connector, run by a model, found that the HTTP API accepted new currents with the `velocity_potential` of earlier ones,
which do not conserve heat. Any potential skipped the check. The check now measures the divergence after the adjustment. A potential of zeros
still keeps divergent currents, as documented. `test_potential_of_other_currents_is_refused` shows it.

That fix checked only the first part of split currents, and only if the potential was split alike. A review of the open symptoms, run by a model, noted that
only the cost justified this. Every record is now checked. `test_stale_potential_in_a_later_part_is_refused` and the test after it show it.

Cost: the client and the admitting node each read all currents and the potential for each job, also for each member of an ensemble. The maximum of 3 GiB took a node
4 to 6 s on a loaded host, of the 120 s that a validation may take.

## Subnormal currents

An independent test of the check of potentials, run by a model, found currents of about 1e-40 m/s refused with the client's own potential. The tolerance assumed
the relative rounding error of a normal float. The reference transport now counts each velocity as at least the smallest normal float.
`test_subnormal_currents_are_accepted` shows it.

## Closed

The inference described here is deleted. [Declared inputs](../declared-inputs.md) replace it, and end the remaining forms.
