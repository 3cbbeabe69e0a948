# input-1: records were misdated by up to six months

Found by an independent test of the NetCDF connector, run by a model. The reader gave a stamp its meaning from
one record's position and the median spacing.

| How it showed | Cause | Fix |
|---|---|---|
| Centred annual means applied 183 days late. | The centre of an even number of months lies near a month's limit. | The series is tested as centres and as limits. If both or neither fit, `time_stamp` decides. |
| Monthly means at +01:00 applied a month early. | Stamps were classified in UTC. | They are classified in the origin's zone if they follow it. |
| End-stamped monthly fluxes applied a month late. | GRIB means skipped the check for end stamps, and a word in `history` made a flux one. | Every mean is checked. Free text can only cause a refusal. |
| Snapshots moved to the centre of their bounds. | `time: point` was read only without bounds. | It precedes them. |
| Records 30 days apart moved by 9.5 days. | Any spacing within 6% of a month was monthly. | The stamps must follow the calendar's months. Otherwise `time_stamp` decides. |
| Every second daily record stayed at midnight. | Float rounding was removed only from days. | It is removed in any unit, and the shift to noon is decided for the whole input. |
| Undeclared end-stamped means applied a month late. | Only declared means were checked. | First-of-month series that start after January need `time_stamp`, as do seasonal and annual ones. |

## What failed

- Trusting `time: point` alone: `cdo monmean` keeps it. With such a history an off-centre stamp needs the key.
- Leaving 30-day records at their stamps: xarray's unmarked 30-day means would apply 15 days early. Its 5-day and weekly means
  still stay at their stamps, like the instants that they resemble.
- Always using the origin's zone would move daily means at 00:00 UTC whose origin is `01:00 +01:00`.
- Requiring `time_stamp` for every unmarked series would refuse xarray's monthly means of whole years and most daily
  products. Nothing in such a file separates the two conventions. So end-stamped means are still read as start-stamped
  if they have no bounds and begin on 1 January, and daily ones unless they begin on a 2nd.

## Cost and tests

Unmarked start-stamped monthly series from March to December were right and now need `time_stamp = "start"`, which gives
the same arrays. `tests/netcdf/test_netcdf_stamps.py` shows the bugs, and `tests/netcdf/test_netcdf_digests.py` pins the files that were right.

## A later form

An independent test of this fix, run by a model, found cdo's means of `time: point` data misdated by up to 182 days: `cdo merge` and
`--no_history` hide the mean, and `settaxis` drops its bounds. An incomplete history and gaps between all bounds now also make an
off-centre stamp ambiguous, and without bounds a mean of the records' spacing in the history does. Such files need `time_stamp`,
although 8fb0f03 read those with bounds correctly; instants can have the same metadata. `test_processed_cdo_mean_of_instants_needs_time_stamp` shows it.

xarray's means with `keep_attrs=True` stay misdated. Their file equals a valid file of instants, so a refusal would reject all of those.

## Instants read as means

An independent test of the clients, run by a model, found records of `cdo inttime`, `selhour` and `selday` moved by half their spacing, like
means. A test of the fix added `select`, `splithour` and strides, also those of `ncks`, and a further one added lists of indexes and excluded a stride of 1. These operators in the history now make a stamp ambiguous if a rule would move it. Cost: a later mean of such records that has no bounds needs
`time_stamp` too. `test_records_that_cdo_sampled_need_time_stamp` shows it.

## cdo's means of first-of-month records

An independent test of the NetCDF connector, run by a model, found cdo's annual, seasonal and running means of ERA5's months 15 days early. Without bounds in its input,
cdo bounds a mean by the first and last stamp, such as 1 January and 1 December. Gaps of one month between all bounds, or a `runmean,N` with
bounds of N - 1 months, now show that. The last month is added if attributes mark the stamps as starts. Other such files are refused, since their
stamps may end the months. Annual means without bounds were accepted up to 16.5 days from their centre, and now need `time_stamp` beyond 3.7 days.

Refusing all centred, overlapping bounds was tried: it refused correct running means of mid-month records, and missed `runmean,2`.

Cost: jobs with such files get other arrays. Centred means with ERA5's attributes and correct bounds that do not adjoin, such as a selection of summers, need
`time_stamp = "centre"`. A selection of unmarked means with longer gaps stays 15 days early. `test_cdo_mean_of_era5_months_includes_its_last_month` and the
tests after it show each case.

## Seasonal climatologies of cdo

An independent test of the NetCDF connector, run by a model, found the records of `cdo yseasmean` 31 to 53 days late. cdo writes no bounds for them, and stamps each season
with its last record. With that operator in the history, each record now gets the bounds of the season that contains its stamp. Stamps that are already
centred keep their arrays. Cost: jobs with other such files get other arrays.

`test_cdo_seasonal_climatology_applies_at_centres_of_seasons` shows it. Its files are synthetic, because cdo 2.1.1 intermittently writes invalid stamps for this
operator, which the reader refuses. Its valid outputs from daily and monthly records were up to 61 days late, and now lie within 0.2 days.

## Quarters, month-end stamps and means without bounds

An independent test of the last two fixes, run by a model, found these with cdo 2.1.1. `tests/netcdf/test_netcdf_stamps.py` shows each.

- With `CDO_SEASON_START=JAN`, `yseasmean -seasmean` had become 30 days early, and plain `yseasmean` stayed up to 45 days late. The rule for quarters
  expected a December stamp, but cdo writes November, and the middle months of quarters are the last months of seasons. Two stamps at the end of a
  quarter now show quarters, as do middle months after `seasmean`. A single stamp in March, June or September is refused. One in November has the stamp
  and history of the default autumn season, so it stays a month early.
- cdo's means of month-end stamps were 15 days late, because only bounds on first days were completed. Their first month is now added.
- Means of ERA5's months without bounds, from `ncra` or after a selection with xarray, were 15 or 30 days off, and so was `runmean,3 -seasmean`. They are now refused.
  Refusing every such history was tried: it also refused correct means of mid-month stamps. Without ERA5's or NOAA's attributes these means stay 15 days early.
- `cdo selmon,7` of mid-month means had been refused as an off-centre annual mean, and is accepted again.
- The documents said that NOAA's means get their last month. cdo drops `avg_period`, so they are refused like unmarked ones, and the documents now say so.

Cost: jobs with the corrected files get other arrays. A continuation that lists a newly refused file is refused too, and inherits the array if it omits that input.

## Lost bounds of cdo's means

An independent test of that fix, run by a model, found three more cases. `tests/netcdf/test_netcdf_stamps.py` shows each.

- cdo's means of month-end stamps were 14 days late after xarray dropped their bounds, because only ERA5's and NOAA's months were checked. Any off-centre
  `seasmean`, `timselmean` or `runmean` with lost bounds is now refused, which also covers unmarked first-of-month records.
- `--timestat_date last seasmean -selseas,JJA` without bounds counted as a selection, and was a month late. That option now cancels the exception.
  Cancelling it after every mean would refuse the correct `monmean -selmon,7`.
- Correct bounds after `settbounds,month` were refused with the advice to apply that operator. They are now kept.

The history does not record the variable `CDO_TIMESTAT_DATE`, so such a mean of one season without bounds equals a centred one. With the last stamp, its bounds
from first-of-month or month-end stamps equal valid bounds of two months. `tests/known_issues/test_netcdf_input.py` shows both.

## Annual means, selections and single means

A review of the open symptoms, run by a model, found three that had no attempt. `tests/netcdf/test_netcdf_stamps.py` shows the two fixes.

- Marked annual means without bounds stayed at a stamp up to 3.7 days from 1 July. They now need `time_stamp` beyond 1.5 days from the centre of their year.
- `yearmean -selmon,6/8` of unmarked first-of-month records has the bounds 1 June and 1 August, which omit a month that the history selects.
  Two or more such records are now refused, also with month-end stamps. A single one may come from a source that ends in July.

What remains has the metadata of a valid file:

- Refusing a single mean with centred bounds of 12n - 1 months was tried. It refused the misdated `timmean` of twelve first-of-month records, and also the correct one of
  January to November with bounds. Both have the stamp 16 June and the bounds 1 January and 1 December, so the change was reverted.
- A selection of June to August that the history does not record gives the stamps and bounds of a correct mean of June and July.
- Unmarked annual means equal instants that are a year apart, which are correct at any stamp.

## Dropped bounds of settbounds, and nested running means

An independent test of the fix for lost bounds, run by a model, found two more cases. `tests/netcdf/test_netcdf_stamps.py` shows each.

- `settbounds` in the history disabled the refusal of `yearmean -selmon,6/8`, although xarray had dropped its bounds before the mean. The check of selected months now applies
  regardless. A selection that the history does not record then stays 15 days early, also with ERA5's attributes: it equals a correct mean after `settbounds` in an earlier command.
- Only the last running mean counted. Without bounds, the correct `runmean,2 -runmean,12` was refused, and `runmean,3 -runmean,12` was 15 days off. The number of even
  windows now decides.

**Failed attempt: counting even windows.** An independent test of that change, run by a model, found that `ensmean -runmean,12 a.nc -runmean,12 b.nc` counted as two nested
means. Without bounds it was 15 days off, where the commit before refused it. Now any even window among the last consecutive running means is refused without bounds.
`test_even_running_means_of_two_operands_need_their_bounds` shows it. Cost: the correct `runmean,2 -runmean,12` is again refused without its bounds, although 8fb0f03 read it correctly.

The same test found two cases that 8fb0f03 misdates too. No fix was attempted, since the last changes to these rules each caused a regression.
`test_cdo_means_of_off_centre_stamps_apply_at_their_centres` is their expected failure.

- `runmean,2 -runmean,12` with its bounds is 15 days early for ERA5's months, despite their attributes, and 15 days late for month-end records.
- `seasmean -selseas,DJF` of unmarked first-of-month or month-end records is 15 days off once its bounds are lost.

## Closed

The inference described here is deleted. [Declared inputs](../declared-inputs.md) replace it, and end the remaining forms.
