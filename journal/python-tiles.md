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
other trials at a load above 80, when every exchange waited for a core. The busiest node used 8.6 to 8.8 s of CPU time, which suggests about 2x on four free cores. That guess was too high.

On 8 reserved cores, with equal bits, `serial` took 18.3 to 20.7 s, and `run` 16.4 to 17.0 s on 4 nodes and 14.7 to 15.7 s on 8. An earlier trial gave 22.7, 15.2 and 14.1 s.
On 4 running nodes, the submission took 1.4 s, and each member computed for 7 to 9 s and exchanged for 1.1 to 1.7 s. So the members were busy for 31 s in all, against 22 s serially, and
the run started four gangs. Neither was explained or changed. The reserved cores are virtual, and the other 24 were saturated.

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

A second attempt, with `serial` and 262,800 steps, three times in alternation. Daily samples take 2.8 to 3.3 s.

| Variant | Time | Verdict |
|---|---|---|
| Before | 7.1 to 8.2 s | The check for non-finite values was 15% of the samples |
| That check with g++'s vector types, and a cheaper copy in the adapter | 7.3 to 7.4 s | g++ 12 turned the mask into scalar moves, and the check rose to 22% |
| Also batches of 1 MiB, to stay in the cache | 8.6 to 10.4 s | A wrong guess, and committed before it was measured |
| SSE2 intrinsics, the cheaper copy, and batches of 8 MiB | 6.5 to 7.6 s | Chosen: "Undo two slowdowns of a model's samples" |

The default thus still doubles the time of a model whose step takes 7 us.

## Derived variables

Computing them at `fetch` would need the model on the client, and could give neither a delivery nor the mean of a nonlinear field. So they are variables of the
state that the adapter fills in after each call, and nothing else in the service knows of them. The price is a larger state, and that an error bound must cover them.

## `duration`

Only the model knows its step and start date, and only validation creates it. A job with `duration` is therefore validated twice, first with the fewest steps for
its clock. The stored job has `steps`, so both spellings are one problem.
