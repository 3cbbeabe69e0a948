# Input series

## Problem

A standard run covers 1,389 days. Its daily currents took 48 MB a day, or 67 GB. A job listed every part, validation read all
of them, and a node fetched a part from a record holder only once a worker was blocked on it, and kept it for the whole run.

## Decisions

The alternatives in this table were rejected by reasoning, and not built.

| Question | Choice | Alternatives |
|---|---|---|
| What a part of the currents holds | The adjusted float32 face velocities, which are all that the solver uses: 16 MB a day, with the same bits | Both components and the potential, as before: three times the traffic, and each member repeats the adjustment. The price of the choice is that another coast or open edge needs a new import; a hash of the grid enforces that. |
| The summary for the bounds and the scheme | The convex hull of (diffusion factor, inflow rate) per level, which gives the largest rates for any parameters | `velocity_rates` depends on the time step and diffusivities, so each ensemble member would read all records. One maximum per level overestimates, and would refuse stable jobs. |
| Which parts a task needs | The model declares each record's steps in `create`, and the worker announces the next two parts | A prefetch call in `advance_fine` sees one step at a time when output is sampled. Times in the job would make it grow with the data. |
| Who serves a part | A storage node refers each requester to earlier ones | Cache nodes by hash would fetch records that they never read. A tree within the gang helps no plain task and no other run. |
| Reads in `create` | Refused for every range, also of a small input | Otherwise a model would pass on small files and fail on large ones, whose parts the validating node lacks. |

Peers that have all evicted a part, and need it again at once, would wait for each other. The query's sequence number orders them.
A member that gave up its wait counted as a dead worker, so a missing part could have marked healthy nodes as faulty. No failure is now evidence against
a node while its run awaits a part there.

## Measurements

`benchmarks/night --forcing steady` and `--forcing daily`, with 3 storage nodes without slots, in `sleep` mode on one shared 32-core host. There is
**one trial** of each, and the three nights overlapped in time. The host's load was about 7 after the steady nights and 22 after the daily ones.

| Night | Forcing | Makespan | / floor | W | Bound, K | True error, K |
|---|---|---|---|---|---|---|
| 4 runs of 1,389 days on 32x32x8; 48 compute nodes, 1 GiB caches, 5 ms a step; single-sweep | Steady | 104.5 s | 1.254 | 1.068 | 2.2e-4 | Not checked |
| | Daily | 114.6 s | 1.376 | 1.138 | 8.4e-4 | Not checked |
| 1 run of 16 days on 200x200x50; 13 compute nodes, 128 MiB caches, 540 ms a step; sequential | Steady | 102.7 s | 1.055 | 1 | 0 | 0 |
| | Daily | 101.7 s | 1.044 | 1 | 0 | 0 |
| The first night on 24 compute nodes with 12 replacements, 64 MiB caches, 3 ms a step, `--deliver` | Daily | 140.4 s | 1.404 | 1.138 | 8.4e-4 | 2.2e-4 |

**The long night misses the target of 5%: it takes 9.7% longer.** W accounts for 6.6%, and transfers, waits and the host's load for the other 2.9%.
The design assumed that transfers would be the cost. The steady night's W is 1.04 to 1.09, and the daily one's 1.12 to 1.18, against a prediction of 1.06 to 1.14.
The run that exceeds its prediction most has no `weather`. The likely causes were not tested: the coarse solver restarts at each day's currents and samples hourly
records at the middle of its steps, and its estimate of the defect knows only `weather`, and not sub-daily records.

At full size the run itself took 100.9 s against 100.6 s; the steady job's submission converted its files. Each of the 13 nodes waited for one
part on average, and fetched 527 MB. A daemon used 2.3% of a core against 0.8%, and a node's peak memory was 199 MiB against 134. Sleeping solves hide
that CPU time, which a one-core machine would lose.

In the last night no client was connected after the submission, and the bucket equalled `fetch` byte for byte for all four runs.

In the simulator, 64 nodes that read 12 parts together cause at most 24 transfers from storage nodes, instead of 768 (`input_parts_test.cpp`).

## Open

- Each member fetches and decodes whole records. Bands of rows would help large gangs; none above 13 was measured at full size.
- Simulated tasks read no parts, so the random fault seeds and the simulated nights do not cover fetching.
- A run fails 30 s after a part is known to be lost, which is less than a long import takes. Continue it from its last slice.
- The rates from a summary equal those of whole arrays only up to rounding. The serial solve has the same bits, but bounds and coarse solves may differ in their last ones.
