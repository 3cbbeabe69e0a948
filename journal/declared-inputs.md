# Reading inputs only by what they declare

## The problem

Four series of patches taught the reader what cdo, NCO, xarray and ERA5 might have meant, and 23 expected failures remained
(input-1, 4, 5, 6 and 9). New trials then applied the World Ocean Atlas 2018 3.5 months late, and cut its ocean off at 1,500 m.
Each patch added a guess, and files with equal headers can mean different things, so no guess could end the series.

## The rule

A key or an attribute selects a reading, and everything else can only refuse. `stamp_series`, `running_totals`, `zero_fill`,
`open_water`, the parser of cdo's operators and the second reading under the rules of 8fb0f03 are deleted.

The rule found a silent cut in our own study: 77% of its bathymetry's water lay below the atlas's last layer. The old reader
had also taken that study's level of no motion for zeros on land.

## Options

**Listing all missing keys.** Later checks need values, and those need the earlier decisions. A provisional branch in each
reader would have been a second set of readings. Instead a step fails with its choices, and `KeyResolver` puts the first
into the job's table and repeats the step. The first lines of a refusal have therefore been read together once. It costs one
more reading of an input for each key that depends on its values. Another line can change a later limit: other layer edges
moved a dry fraction from 1.9% to 2.2%. Trying every combination would be exponential, so that case gets a second refusal.

**Stamps in mid-month.** The design said to use such a stamp as it is. COADS stamps January at 06:00 on the 16th, and many
products use the 15th, while release 906f353 moved both to the month's exact middle. Using them as they are would have changed,
without a refusal, the bits and request IDs of every job with COADS, including the pinned digests. Refusing them would have cost
ordinary files a key. A stamp within 1.5 days of the middle therefore stands for the middle, unless it is a declared instant.

**Keys beyond the design.** Its five conventions could not state some readings that were right before, nor the truth of the
cdo cases of input-1. Each addition is a declaration without a default:

| Key | Needed for |
|---|---|
| `annual-means`, `seasonal-means`, `quarterly-means` | `yearmean`, `seasmean`, `yseasmean` and `ncra`, whose stamps are neither a limit nor the middle |
| `months-of-bounds` | cdo's running and grouped means of months without bounds |
| `time-bounds` | True bounds with gaps or overlaps |
| `period_s = "interval"` | Monthly sums of energy |
| `land_value` | Fluxes and currents with zeros both on land and in the water |

**Zeros.** The limit of 1% alone accepted an existing test's surface temperature with 0.5% of zeros on islands, and would have
averaged them into the coastal cells. So zeros that are most values on the job's land are refused too. Fewer than 1% of zeros
in open water are now data, where the comparison with their neighbours used to refuse some.

**Bathymetry of one sign** is still read without `positive`. The other reading has no water and is refused, so nothing is ambiguous.

**The stored report** is text in the job, outside the problem. It has paths and keys, which must not distinguish two submissions of equal arrays.

**One interface for the model.** The client asked for the model's name in many functions. It now asks once, for a `ModelRules`. The worker keeps a
second, smaller header, because a shared directory would have linked NetCDF into every node.

## What failed

- Choices were first deduplicated by their middles. That hid `monthly-means` behind `daily-means` for the Atlas's January at noon
  on the 16th. They are now compared by their intervals.
- The bounds of a lone initial record cannot be trusted even if they are one calendar month, so well-formed files need a key too:
  `cdo timmean` of two first-of-month records writes exactly the bounds of one month.
- `months-of-bounds` first refused a season of one month, whose bounds have no width. Seven random files thus had no key for their former bits.

## Figures

Random pipelines of one to three commands of cdo, NCO and xarray processed daily or monthly means, whose values gave their true middles.
After the fix above, 500 new ones were read by this client and by 906f353:

| Outcome | Files |
|---|---|
| Right without a key, within 6% of the spacing and 1.6 days | 123 |
| Right with a line of the refusal | 340 |
| Refused, and no line is true; among the first 500, these were strides, groups without usable bounds, and resampled end-stamped means | 35 |
| Accepted 15 days off: `cdo --no_history runmean,4` with its bounds removed, which equals a file of mid-month means | 2 |

All 1,584 offered lines gave an accepted job, at once or after one more refusal. No accepted file changed its bits, and each of the 192 that only
906f353 accepted had a line that restores them. The two wrong ones are the price of reading mid-month stamps without a key.

CPU seconds of `serial --step 1`, three alternating runs on a busy host, with equal results:

| Job | 906f353 | Now |
|---|---|---|
| Levitus, etopo20 and COADS on 50 x 50 x 20 cells | 0.10 to 0.12 | 0.09 to 0.12 |
| 8,760 hourly fluxes on 40 x 40 cells | 1.8 to 2.0 | 2.1 |
| The same without its three keys, refused | 0.1, naming one | 1.5 to 1.7, naming all |
| Seven inputs in 38 monthly files on 100 x 100 x 30 cells | 12.9 to 13.2 | 13.1 to 13.6 |
