# What a continuation inherits, and the default sampling

## Problem

All of these ended with exit code 0 under default settings.

| Case | Before | After |
|---|---|---|
| A continuation at zero tolerance, against one serial solve of the year | Error 6.6e-7 K under a bound of 1.2e-13 K | Bound 1.9e-5 K |
| A new `boundary_temperature` after a run with one open edge | All four edges open | One |
| A month in two runs, merged with cdo | Two records; their plain mean is 0.22 K off | `fetch --chain` gives one |
| The mean under an hourly heat flux | 10.26 °C from noon samples | 10.10 °C, that of every step |

## The inherited bound

Only the last option was built.

| Option | Consequence |
|---|---|
| Start the certificates from the inherited bound | One tolerance covers the chain, but the first run may use all of it, and `tolerance = 0` becomes impossible. It also changes the bits. |
| The client adds the predecessors' bounds at `fetch` | A deleted predecessor loses it, the status omits it, and a sum is wrong for a model with L > 1. |
| The job stores the bound of its initial state, outside the problem | Bits and certificates stay. Reports repeat the certificates' recurrence from that value. |

A continuation that was stored without the value keeps its status and certificates. Its files get the bound
from its predecessors while they exist; otherwise their `certificate` says that it holds from the given state.

## State files and tolerances

A state file at first counted as exact, which omitted the inherited error again. So did an HTTP job whose
predecessor was deleted or not complete.

| Option for a file's bound | Consequence |
|---|---|
| Always require `inherited_error_bound` | Stops every job that continues a file. |
| Another file in the `--raw` directory | Changes the listing that programs read. |
| An extended attribute, and a refusal without it (chosen) | A plain `cp` loses it, which costs one key and never a wrong bound. |

The node refuses, not the client, so a stored request ID still finds its run.

A continuation without `tolerance` had a true bound, but could be much looser than its study: the estuary's salinity
fell from 1e-5 to 1e-3. Inheriting any `tolerance` would loosen the documented default, so only a stricter one is inherited.

## Default sampling

Sampling every step is always right. With `weather` on 100 x 100 x 25 cells, 2,880 steps of `parareal serial` took
1.47 to 1.54 s of user time, against 0.53 to 1.00 s with daily samples (three runs each, on a busy host). So a model
can declare that it has no sub-daily forcing, and `ocean-heat` derives that from the job. Hourly samples would alias a
plug-in's faster forcing, and a refusal would stop jobs that work.

## The certificate in the file

A dimension `slice` whose length differs between files makes cdo refuse them, and xarray add it to every variable.

| Layout | `cdo mergetime` | `xarray.combine_by_coords` |
|---|---|---|
| A group | Warns about the group | Works |
| Along `time`, with digests as characters, labels or strings | Warns about the digests | Works |
| Global attributes (chosen), tried with 4,096 slices | Works | Works |

## Starting on a faulty node

Three refusals on the owner of slice 0 failed a queued run, and a lack of memory there repeated forever. The owner
now declines the slice, so the rule for dying workers decides. At submission, a signal's number does not tell a model's
crash from a kill; a second worker without the job does. That still gave status 400 on a node that kills only large
workers, so SIGKILL and SIGTERM now give 503 while another node is alive.

The first version of `fetch --chain --every` forked each run's solvers after describing its model, which an OpenMP run
time does not survive. All pools now fork first, and create their models at their first request.
