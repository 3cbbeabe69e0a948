# Dated forcing and open boundaries

A regional study needs several years of forcing and an exchange with the ocean around it. The model had
one annual cycle of surface temperature, steady currents and walls. Stored jobs had to keep their digests,
bits and rounding bounds, and the fine kernel its speed.

## Open boundaries

| Option | Assessment |
|---|---|
| Ghost cells outside the grid | Not built. Every mask, halo and merged face assumes that the halo is dry. |
| A sponge layer | Not built. It adds a restoring term to every cell of every kernel, a rounding to the count behind ρ, and a term to the coefficient sum. |
| Prescribed outermost columns (kept) | A scalar pass overwrites them after each kernel call. No kernel changes, and a constant is monotone and exact, so only the value range grows. The outermost columns are no longer computed by the model. |

The projection of the currents had to change too, or it would still have turned a jet into a
recirculation. With the potential fixed at 0 in open columns, the adjustment of the jet below falls from
69.6% to 21.9% of its root mean square velocity.

## Dated currents

| Option | Assessment |
|---|---|
| Linear interpolation in the kernels | Not built. It doubles the velocity loads and conversions, and needs a second variant of four kernels. |
| A blended field per step | Not built. Eight steps share a sweep, so it needs eight fields and gives up the cache blocking. |
| The nearest record (kept) | Each solver splits its steps where the record changes. A monthly mean also keeps its mean, which interpolation does not. |

## Measurements

One year on 40 x 30 x 14 cells of the North Atlantic, in 48 slices with a tolerance of 1e-3 K, on three
local nodes without artificial cost. The temperatures and the heat flux are the monthly climatologies of
`ferret-datasets`; the currents are a synthetic meandering jet with eddies. Each row is one run of the
single sweep.

| Inputs beside the surface temperature | W | Bound | True error |
|---|---|---|---|
| Steady currents | 1.174 | 1.9e-4 | 3.9e-5 |
| With the heat flux | 1.174 | 3.2e-4 | 5.5e-5 |
| With open boundaries | 1.183 | 1.8e-4 | 2.0e-5 |
| Monthly currents | 1.174 | 3.1e-4 | 4.1e-5 |
| Monthly currents, heat flux and open boundaries | 1.183 | 5.0e-4 | 6.4e-5 |
| The same with daily currents | 1.194 | 3.6e-4 | 6.6e-5 |

A restart of the multirate solver every 144 steps was expected to be costly. It adds 0.011 to W. The
reduced chain, over three months in 32 slices, has W = 4.25 for the first row and 4.44 for the fifth.

The heat flux costs other jobs one branch per group of columns, and the boundary one call per row.
`ocean_heat_benchmark 24 24 50` under callgrind executes 11.890e9 instructions before and 11.931e9
after. The machine was too busy to time that difference.

## Currents beyond one blob

One input was one blob of at most 128 MiB, which is 8 records of currents on 200 x 200 x 50 cells, and
every instance converted all records, at 16 MB each.

| Option | Assessment |
|---|---|
| Converting lazily from the worker's mapping | Not built. The worker verifies a mapping only around `create`, and mapped pages count as resident. |
| One blob per record | Not built. Three years of daily currents would be 3,285 inputs in the job. |
| Parts of up to 2^21 values, copied and verified on demand (kept) | Parts are ordinary inputs, so uploads, replication, repair and gangs are unchanged. Only currents beyond one blob are split, so every job that was valid keeps its digest. |

A record lives as long as a subdomain points to it. The multirate solvers used to compute the level rates
one by one; they now share them, because each computation reads every part. Passing the records to the
kernels through a function pointer defeated their `flatten` attribute and left weak symbols in two object
files, until the callback was flattened too.

One run on three local nodes of a busy 32-core machine: 36 monthly records of both components on
200 x 200 x 50 cells (1.7 GB with the potential), 288 steps across a change of record in 6 slices of one
gang, with 60 ms of sleep per step. The result equals the serial solve bit for bit.

| Quantity | Measured |
|---|---|
| Resident memory of a node and its workers, sampled every 50 ms | at most 364 MiB |
| Peak resident memory of the client | 1,992 MiB |
| `submit`, which includes the adjustment of 36 records | 68 s, and 261 s of the client's CPU time |
| From then to the end of the run | 16 s |

## Reading forcing without guesses

The first reader accepted almost any file and guessed what it left open. Nine small cases gave errors of up
to 15 K with exit code 0: a dated year repeated, fill values became still water or a wall, and ERA5's flux had
the wrong sign and was 30 minutes late. Now a file's attributes decide, or a key does. All checks are in the
client's reader, because the same checks in the model would refuse stored jobs.

| Question | Rejected | Kept |
|---|---|---|
| Which records repeat? | Those that cover one year: it is also the most common dated download. Those of the year 1: control runs count from it. | Those that the file marks as a climatology, if it is at most about a year long. The length excludes running means. |
| ERA5's "upward" fluxes | Always downward: a user who divides by 3600 may negate too, and keeps the attributes. | Downward in J/m², as published; otherwise `positive`. |
| The accumulation time | The record spacing: ECMWF's conversion table gives 1 hour for the reanalysis, whichever hours are selected, 3 for the ensemble and 24 for monthly means. | Adjoining bounds, an hourly spacing, or `period_s`. |
| 29 February | Compressing the month: hourly records drift through a whole daily cycle. Doing so only if the file has that day: a date would depend on the other records. | Daily and shorter records keep their dates. |
| The date of a single initial record | Always its stamp: a monthly mean would start 15 days early. Refusing every stamp at 00:00: most snapshots. | The stamp, except for declared means and the first or last day of a month. |
| Missing values in the water | Refusing all: the coasts of two data sets always differ. | Refusing contradictions, and large shares away from the coast. |
| Zeros in a file with zeros on land | All missing: a flux under ice became -200 W/m². | Missing only in cells at the coast that keep a value. |

The limits on the shares come from 15 regions at 1 and 0.25 degrees, with 7 levels to 1,000 m and etopo20.
The initial temperature was Levitus, the 2-degree atlas or generated, which gives 90 jobs. The table has the
share of wet points that are missing and not next to land or the floor, in the worst record.

| Input | Largest share | Limit |
|---|---|---|
| Currents with the mask of Levitus | 0.7%; up to 6.8% in the Mediterranean region without an initial temperature | 3% |
| An edge from the atlas | 0 with its own initial temperature. Otherwise 2.9% at 1 degree and 19% at 0.25; 74% in the Mediterranean region | 3% |
| COADS surface temperature | 21%, in the Nordic seas; the Southern Ocean region was refused before this count | 5% |
| Initial temperature | 11% | 15% |

The refused edges did have long walls. No job had a missing value above a present one, or currents or edges
whose mask changed in time.

Reading only the open edges, which a strip needs, decompresses a whole file once per edge and was expected to be
slower. `serial --step 5` with 12 records of 200 x 200 x 50 cells, three alternating runs on a busy host, took
1.8 to 2.1 s before and 1.7 to 1.9 s after with compressed levels. Uncompressed, it fell from 1.8 to 2.1 s to 0.7
to 0.8 s. `glob()` with `GLOB_ERR` was not used, because it does not open the directory of a literal last name.

### Review

A second reader generated 900 series with random calendars, spacings, stamps, bounds, units, packing, axis orders,
overlapping files and removed leap days, and compared the forcing with each record's known value. Two kinds of
ordinary input were refused: overlapping files whose times are float days, and a file without bounds in a series
without 29 February. Means without bounds that are stamped at their ends were a whole interval late. The remaining
warnings also hid wrong results, so the reader now has none.

| Question | Rejected | Kept |
|---|---|---|
| Means on the 1st without bounds | Always refusing: ERA5, NOAA and xarray write them. Refusing only a series from February: a selection from CESM's output is a month late. | Refusing on any sign of a model's output: lost bounds, or a declared mean in a model calendar or from another month than January. |
| A realistic value outside the valid range | Keeping it: a flag becomes data. Masking it: a stale range removes data. | `use_valid_range`. A range without any realistic value is in other units, and is ignored. |
| Missing surface values | 40%: COADS lacks 33% of a month around the Agulhas current, which took values from far away. Refusing every value that another record has: the North Atlantic example lacks 2.7%. | 5%, and in a dated series none offshore that another record has. |
| A file smaller than the region, or depth bounds with gaps | Another basin than the job or the file states. | A refusal with the `model.region` key that gives that basin. |

One guess remains: end-stamped means without bounds and without any of those signs are read as start-stamped.
Nothing in such a file distinguishes the two conventions. Of the 900 series, 808 were right before and 841 after; 27
and 5 were refused. The other 54 are off by half an interval or a whole one, and 53 of them have no attribute that
declares a mean.

## Loading only a slice's records

`create` read every part of the currents twice, to validate them and for the error bounds, and the first multirate
solve read them again. Three years of daily temperatures or fluxes did not fit at full size: 43.8 million values
against a limit of 2^24.

| Option | Assessment |
|---|---|
| Bounds from the envelope of the velocities | Not built. A reversing current flows in through both faces of a cell, so valid steps would be refused. |
| Bounds per slice | Not built. The coarse steps and the admitted range must be the same in every instance. |
| A summary from the client, checked against each loaded record (kept) | The bounds and bits of split currents are unchanged, and a wrong summary fails the solve instead of the certificate. Stored jobs have none, and read each part once. |

A multirate solve sampled the forcing at every fine step of a macro step, which would have loaded and evicted
records. It needs only the uniform terms there, which are now computed apart.

Three years of forcing on 200 x 200 x 50 cells, and one slice of 394 steps on two local nodes without artificial
cost. The host had 32 cores and a load of about 45, so `submit` varies widely. The first two rows alternated, and
their results are bitwise equal.

| Records | `submit` | From then to the end of the run | Worker's peak memory | Disk per node |
|---|---|---|---|---|
| All monthly, before | 47, 63, 61 s | 4.0, 4.5, 4.5 s | 236 MiB | 1.7 GiB |
| All monthly, after | 44, 43, 24 s | 1.5, 1.3, 1.1 s | 204 MiB | 1.7 GiB |
| Daily surface temperature, heat flux and edges, monthly currents; refused before | 119 s | 0.5 s | 237 MiB | 2.7 GiB |

`ocean_heat_benchmark 24 24 50` under callgrind executes 11.930e9 instructions before and 11.935e9 after.

## Fetching only a slice's parts

Every node of a run fetched all parts before its first task: 1.8 GB for three years of monthly currents at full size.

| Option | Assessment |
|---|---|
| The model names the parts of a range of steps, and the node fetches them before the task | Not built. No slot would wait, but it needs a new model function, a table in the job that stored jobs lack, and a message to each gang member per slice. A wrong prediction fails the solve. |
| A worker asks its node for a part when it reads it (kept) | It serves any model, solver and stored job, and gangs do not change. The slot waits for the transfer, 48 MB per record of currents. |

After 30 s the worker is ended as for a full disk, and the node starts no task of that run until the part is there,
so unreachable holders block no other run. The wait extends a plain task's `solve_timeout_s`. In a gang it counts as
busy time, and a timeout there only repeats the task unsplit. Up to 16 record holders still store every part, so a
cluster of at most 16 failure domains with one node each gains nothing.

Copying the inputs to the holders had one timeout of 10 s for all of them, in which a link of 1 Gbit/s carries 1.25 GB.
The timeout now applies to a window of 24 MiB.

## A tie at the coast

The mixed night's North Pacific job was refused at full size, for a missing value above a present one. Levitus has
none. The grid had a row at exactly 60°N, midway between a wet and a dry row of the file, so half of a point's weight
was valid, and the rounding of the vertical weights decided each level separately. A margin of 1e-12 makes such points
wet. The 84 jobs with real input of seeds 702 to 722 are accepted at full size.

## Not built

- **Daily currents at full size.** Three years are 53 GB with the potential. They need a client that converts and
  uploads part by part, higher limits on parts, and fewer than 16 copies of each.
- **A summary for `coarsened`.** That solver still reads all currents at its first use, for the merged grid's rates.
