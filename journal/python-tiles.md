# What does a NumPy model need to gain from the cluster?

**Problem.** In a user trial, a Python model without a coarse solver gained nothing, one with monthly means lost its speed-up (21 s against 7 s with daily
samples, and 14 s serially), output was limited to the restart state, and time began in the year 1.

All figures are from a 32-core host with a load average of 60 to 105 from other work. They show costs, not the speed-up of an idle cluster.

## Tiles

| Option | Verdict |
|---|---|
| The gang of `model.h`, function by function | The author allocates halos, reports work and handles the boundary twice, in `advance_fine` and `advance_tile`. Not built. |
| A declared stencil depth, and the service calls `advance_fine` on a padded tile | No new method, but the model must know its offset and whether an edge is real, and cannot reduce. Not built. |
| **`tile.pad`, defined as `numpy.pad` of the domain** | Chosen. NumPy users know it, a test has an independent oracle, and `advance_fine` becomes optional. |

The adapter sends the start and the end of an exchange in one write, and reports the work itself.

Half a year of `models/reaction` (400 x 400, 4,344 steps) took 18.0 to 19.6 s serially. On 4 local nodes it took 11.6 s at a load of 67, and 20.7 to 25.9 s in six
other trials at a load above 80, when every exchange waited for a core. The busiest node used 8.6 to 8.8 s of CPU time, which suggests about 2x on four free cores. That is not measured.

## Means over every step

The default samples every step, and each step was a round trip to the model's process.

| Option | Verdict |
|---|---|
| A daily default | Changes the means of released jobs, and aliases a daily cycle. |
| Sum in the model's process | The bits would depend on that process's floating-point mode, and both hosts would repeat the sampler. Not built. |
| **The host takes up to 256 single steps per call, and returns every state** | Chosen. The service still sums, so the bits are the same. A batch has at most 8 MiB. |

A 40 x 80 model with a step of 7 us and an exact coarse solver:

| | Before | After | With `sampling = "day"` |
|---|---|---|---|
| `serial`, 262,800 steps | 13.9, 15.2 s | 5.5, 5.5 s | 2.3, 2.3 s |
| 4 local nodes, 1,051,200 steps | 18.1, 21.0, 19.9 s | 8.6, 10.8, 8.4 s | 6.1, 5.4, 4.6 s |

A step's overhead fell from about 45 to 12 us. What remains is the Python call, two copies and the sum, so a step this cheap still gains from daily samples.

## Derived variables

Computing them at `fetch` would need the model on the client, and could give neither a delivery nor the mean of a nonlinear field. So they are variables of the
state that the adapter fills in after each call, and nothing else in the service knows of them. The price is a larger state, and that an error bound must cover them.

## `duration`

Only the model knows its step and start date, and only validation creates it. A job with `duration` is therefore validated twice, first with the fewest steps for
its clock. The stored job has `steps`, so both spellings are one problem.
