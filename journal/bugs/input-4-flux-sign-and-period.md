# input-4: a flux had the wrong sign or period

Found by an independent test of the NetCDF connector, run by a model.

| How it showed | Cause | Fix |
|---|---|---|
| +200 W/m² for -200 | "ECMWF" in `history`, or any GRIB attribute, overrode the standard name. | Only conclusive attributes override it. Weaker evidence asks for `positive`. |
| 10 W/m² for 240 | `time_counter: mean` was not recognized as a time method. | Every time method must be `sum`. `cdo daymean` keeps `time: sum`, so it asks for `period_s` too. |
| 3,600 W/m² for 100 | An hourly spacing implied hourly accumulations. | Growth, periodic restarts or an impossible magnitude ask for `period_s`. |

Requiring `period_s` for all hourly files but ERA5's was rejected: differenced totals have the same attributes as running
ones, and were read correctly. Only the values differ, so the test is statistical. Running totals still pass if they
shrink over the selected records, or have ECMWF's attributes, no restart, no monotonic growth beyond a day and a mean below 1,400 W/m² times one hour.

Cost: a true hourly series of another producer that grows by 20% needs `period_s = 3600`, which gives the same arrays.
`tests/netcdf/test_netcdf_fluxes.py` shows each case.

An independent test of this fix, run by a model, found two more forms, which the same test file shows.

- A daily mean of hourly sums was 24 times too small after `cdo merge`, which keeps only its first file's history. Energies over more than an
  hour now need `period_s` if cdo's history is incomplete. That includes true daily sums, whose metadata is the same.
- Hourly sunlight of a four-hour day was refused, because its sunset resembled a restart. A running total stays at its maximum until it
  restarts, so a series that declines before each night is now accepted. So is one with at most two lit hours a day, which could be either.

A further independent test, run by a model, found three more. The same test file shows the first two.

- Running totals with lead times of 0, 1 and 2 h passed as sunlight, since each 0 counted as a night. Sunsets three hours apart now rule out sunlight.
- `ncks -A` moves cdo's mean to `history_of_appended_files`, which is now read too. True daily sums beside such an appended mean need `period_s`.
- `cdo --no_history daymean` after another cdo command leaves the metadata of true daily sums. Refusing every such file of cdo was
  rejected, so the values decide: a mean of hourly sums cannot exceed 1,400 W/m² times one hour. Smaller true sums now need `period_s`.

A fourth test, run by a model, found that a `cdo merge` in `history_of_appended_files` was ignored. `has_incomplete_cdo_history` now reads both
attributes, also for means of instants.

ECMWF's running totals now count as growing if each record has a `forecast_period`, or if 15 or more records grow monotonically.
Sunlight grows for at most 12 hours.

## Sums of ERA5's monthly means

An independent test of the NetCDF connector, run by a model, found cdo's sums of ERA5's monthly mean fluxes 3 to 28 times too large. They keep
`GRIB_stepType="avgad"`, which means one day. `seassum`, `timselsum` and `muldpm` write no `cell_methods`, and `yearsum` keeps an existing one.
These operators in the history now require `period_s`, unless a division cancels their factor. Cost: so does a `timsum` that `divc` turned into a mean.
`test_cdo_sum_of_era5_months_needs_the_key_period_s` shows it.

A review of the open symptoms, run by a model, found that ERA5's monthly means were exempt from the limit of 1,400 W/m², which exposes most sums that no history records.
It now applies. `test_impossible_daily_energy_of_era5_months_needs_the_key_period_s` shows it. A sum below the limit, such as 30 days of 40 W/m², has the attributes of one
day's energy. A lower limit would only move the threshold, since a sum of weak fluxes or of a few months equals a valid mean.

## Physical limits of radiation

An independent test of the NetCDF connector, run by a model, found that twelve growing totals of radiation need not equal a valid morning: they exceed the
sunlight at the top of the atmosphere, or the emission of a black body at 40 °C. A monotonic series above such a limit now needs `period_s`.
Cost: so may one morning whose stamps were shifted to local time. `test_running_totals_above_the_limit_of_their_radiation_are_refused` shows it.

## What remains

Twelve growing totals without lead times equal valid hours of ERA5, byte for byte, if they are turbulent fluxes or stay below those limits. An unrecorded daily mean of six-hourly sums equals
valid daily sums of a smaller flux, and a six-hourly mean of hourly sums equals valid six-hourly sums. Any rule that refuses one file refuses the other, and the valid ones are the common ones.
`tests/known_issues/test_netcdf_input.py` shows both.

## Constant factors of ERA5's monthly means

An independent test of the last fix, run by a model, found `cdo mulc,30` of daily energies read as 30 times the flux, because only `divc` counted. A factor of 7 or
more now needs `period_s`. A smaller one counts as an intended scaling. The correct `divc,365.25 -yearsum -muldpm` had been refused, and is accepted again.
`tests/netcdf/test_netcdf_fluxes.py` shows both.

A second test found the flux refused after `mulc,1000` of another variable, because the history does not say which variable an operator changed. Only factors
up to 366 now count. Cost: such a factor of another variable still needs `period_s = 86400`.
`test_unit_conversion_of_another_variable_keeps_the_period_of_era5_months` shows the fix.

## Closed

The inference described here is deleted. [Declared inputs](../declared-inputs.md) replace it, and end the remaining forms.
