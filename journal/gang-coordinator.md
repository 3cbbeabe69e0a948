# What does a gang's coordinator check, and how is it simulated?

## Problem

Split checks were due by slice index. A model that omits halo corners passed on 2 tiles, the gang grew to 4 at
slice 23 of 30, and the run completed with a bound of 0 and an error of 5e-3. The decisions were mixed with
socket code and forgotten after each attempt, and the simulator only imitated them, so no seed could find this.

## Design

| Question | Chosen | Rejected, without being built |
|---|---|---|
| Structure | `Coordinator` answers "which solve is next?" and does no I/O. One process runs it for a gang's whole life. | A process per attempt, which must be handed its costs, checks and last output. |
| What precedes a new layout? | Two steps on it, compared with the same steps unsplit. | A whole slice on two layouts, which doubles the price of every resize. |
| From which state? | A kept one, whose unsplit result serves later layouts. A later check renews it once that costs under 1% of the gang's time. | The current one: two unsplit steps idle N members for 2N of their steps, at each change. |
| Overlap of the unsplit probe | None. | The other members would wait for its member at their first exchange. |
| Slow members | The coordinator reports busy times and shrinks their tiles. The leader decides who is late. | |
| Stopped workers | `waitid` once per heartbeat interval. | A heartbeat thread, which is also silent while a worker at nice 17 waits for a core. `waitid` misses a debugger, and a stopped child of the model; the deadline covers both. |

The run above now fails with `split_changes_result` at slice 24.

## Measurements

Eight one-slot nodes on one loaded 32-core host; sleeping models with 1 s per step; 32 slices; from submission
to completion, three concurrent runs each. [tile-layout.md](tile-layout.md) has the balancer.

| Model | Serial | Time | Result |
|---|---|---|---|
| Half of the cost in 1/16 of 32x32 columns, at 156272f (one run) | 640 s | 12 slices in 320 s | |
| The same, now | 640 s | 106.9 to 107.1 s | 6.0x |
| The same with 5 steps per slice | 160 s | 32.8 to 33.1 s | 4.8x |
| `uneven`, uniform | 640 s | 94.6 to 94.7 s | 6.8x |
| `uneven`, `space_ratio = 4`, `time_ratio = 10`, `period_steps = 320` | 640 s | 97.9 to 99.1 s | +3.4 to 4.7% |

Of the uniform run's 14.7 s above the ideal, the three whole-slice comparisons take 8.7 s, and two unsplit
probes 4 s. With 5 steps per slice those probes are 12% of the run.

## Simulated prices

Gangs of one-core machines ([gang-scheduling.md](gang-scheduling.md)) fit 1.06 x the tile's time + 3.9 ms per
step, of which 0.4 ms is the simulated network's. Their restart took 12 s at 511 members, or 23 ms per link.
Those measurements predate persistent links and running ahead of late halos, so the prices are pessimistic.

| Slots | 16 | 63 | 128 | 255 | 384 | 511 |
|---|---|---|---|---|---|---|
| Measured seconds per slice | 15.7 | 5.3 | 3.3 | 2.3 | 2.2 | 1.96 |
| Formula | 15.5 | 5.1 | 3.3 | 2.4 | 2.1 | 1.96 |

`parareal-simulate night --nodes 128 --runs 10 --grid 24 24 4 --steps 50000 --slices 128` took 19 to 21 s of
CPU time with the imitation, and 23 to 25 s with the real coordinator. Its makespans in hours:

| Costs | Imitation | Real coordinator and prices | Also with segments; three seeds |
|---|---|---|---|
| Uniform | 0.748 | 0.784 | 0.858 to 0.861 |
| Speeds spread 2x | 0.769 | 0.797 | Not run |
| 4x in space | | 0.795 | 0.958 to 0.983 |
| 10x in time | | 0.815 | 0.885 to 0.890 |
| Both | | 0.881 | 1.035 to 1.049 |

## Wrong guesses

- **That a probe from the initial state can vouch for later slices.** A uniform state hides a wrong halo. The
  probe is repeated at slice 1.
- **That the balancer explained the spread between equal runs,** 94 to 102 s. A repeated request for a slice
  arrived after its successor's, and the leader solved three slices again.

## What is left

Costs and speeds are known only to one coordinator. Each segment's gang starts from the declared costs and,
unless its nodes have timed plain solves, from equal speeds: 22 s instead of 15.5 for its first slice at speeds
that spread 2x. A plug-in's gang learns from its probes; that of the built-in model, as in the last table, has none.
