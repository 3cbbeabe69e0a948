# The steps of a study, through each client

**Problem.** Dated forcing, means, ensembles, chains and Python models had each been timed alone. Together, at full
size, every step moved or recomputed the whole 1.8 GB of forcing.

## Measurements

`benchmarks/study --repeats 1 --seed SEED` with the seeds 11 and 12, new and old alternately, on 4 local nodes and 10
cores of a busy AMD EPYC host, without artificial cost. Only two pairs were run, and the second old run was cut short.
The ocean is random, in 38 monthly files. Small is 40 x 40 x 10 cells, and full 200 x 200 x 50. Times are in seconds.

| Step | Small: command | Python | Page | Full: command, before | Command | Python | Page |
|---|---|---|---|---|---|---|---|
| Submit with three years of forcing | 1.9, 2.6 | 2.0, 2.0 | | 55, 74 | 31, 43 | 26, 41 | |
| Solve two months, with means | 0.6, 0.5 | 0.6, 0.5 | | 32, 26 | 20, 24 | 23, 24 | |
| Fetch the means; draw the map | 0.1, 0.1 | 0.1, 0.2 | 0.3, 0.3 | 4.9, 6.9 | 0.6, 0.7 | 0.6, 0.7 | 0.4, 0.5 |
| Fetch three levels' heat content | 0.1, 0.1 | 0.1, 0.2 | | 5.4, 6.9 | 0.7, 0.7 | 0.6, 0.7 | |
| Submit a continuation | 0.2, 0.3 | 0.2, 0.2 | | 12, 15 | 1.4, 1.5 | 1.1, 1.7 | |
| Fetch the chain | 0.2, 0.3 | 0.2, 0.3 | | 13, 20 | 1.2, 2.1 | 1.7, 1.9 | |
| Submit ten members; list them | 2.1, 2.8 | 2.0, 2.6 | 1.0, 1.0 | 64 | 26, 36 | 30, 30 | 3.2, 3.2 |
| Queue a continuation | 0.2, 0.2 | 0.2, 0.2 | | 14 | 1.3, 1.5 | 1.4, 1.9 | |
| Show the queued run | 0.1, 1.0 | 0.0, 0.0 | 0.2, 0.3 | 3.0 | 3.0, 3.0 | 0.0, 0.0 | 1.7, 3.3 |
| Submit and solve a Python model | 1.7, 3.7 | 1.1, 1.1 | | 15 | 12, 15 | 12, 14 | |
| Fetch its two variables; show it | 0.2, 0.3 | 0.3, 0.2 | 0.3, 0.3 | 0.6 | 0.5, 0.6 | 0.7, 0.7 | 0.2, 0.3 |

## Changes

| Cause | Change | Gain by itself |
|---|---|---|
| `fetch` and a continuation downloaded every part, to create a model that reads only the first | The client downloads a part when it is read. A continuation with the same model keeps `velocity_rates`. | The rows of fetches and continuations |
| Each member and continuation uploaded every part | The job is posted first, and parts follow only if the node lacks one. Members go to the first one's node. | One upload instead of ten |
| The Poisson solves took 81% of the client's CPU time, and each cell waited for its western neighbour | The preconditioner runs along the diagonals of 8 rows, with the same bits. 4 rows were as fast. | 1.1 to 1.3 s fell to 0.5 to 0.7 s for 8 random full-size levels |
| Reading the currents took 16 s of one core | Up to 8 files are converted at once, with a lock around the NetCDF library. Batches keep their sizes, which decide how zeros are read. | Not timed alone |

A wrong guess: the profile's 81% suggested that the Poisson solves were the submission. They ran on all cores, and the
serial reading took twice as long as they did after that change.

## Left

- A full-size submission is still the slowest step. In one profile, the Poisson solves took 8 s, the rates 1.4 s per
  variant, the upload 3 s, and the validation, copies and fsyncs on one disk 8 s.
- `status` and the page wait up to 3 s for the forecast's samples of new runs.
