# One cost model

## The problem

A transfer of a standard state cost 0.13 s in the forecast, 0.2 s in the replay and 0.5 s in the scheduler.
The forecast read the artificial cost, assumed one night's W, and predicted a run without artificial cost from
its pace since submission, which counted waiting as work. It knew no gangs either: with them, `plan` gave
2.05, 8.1 and 8.2 times the makespan of the standard, mixed and plug-in nights below (seed 1), and the
forecast after a quarter 1.94, 5.7 and 6.3 times.

## The decision

The forecast calls the scheduler's `allocate_slots` on the gossiped demands, and advances from one end of a
chain or of a run's tasks to the next. A change of policy therefore changes the forecast too. A run's leader
adds two measurements to its demand: the slot time per unit of gang work, and the slot time that its
unsaved tasks have been granted. The second replaces elapsed time, and stands still while the run is preempted.

| Option | Why not |
|---|---|
| Refit the old fluid model | It would have remained a second scheduling policy. Not built. |
| Sample at every submission | Each would take 0.1 s longer, for a figure that the run's first task replaces. |
| Let a sample's artificial cost elapse | Three steps of 40 standard jobs would take 65 s. The daemon charges it instead. |
| Sample on the answering node only | With speeds spread twofold, that node's time is 0.75 to 1.5 times that at the mean speed. |
| Time every blob fetch | A fetch from a slice includes regeneration, and a pushed blob is under way already. Only task inputs are timed. |

## A gang's assumed efficiency

The first guess was the constant serial fraction that the choice of a method uses, 1/220 for the fine solver,
plus 20 µs per step. It gave 0.73 of the plug-in night's makespan (seed 1): gangs of 13 at 50 ms per step wasted
0.28 to 0.38 of their work, which is about 1.4 ms per step. The modeled speed-up of ocean-heat, 166 on 256
members at 540 ms per step, corresponds to 1.1 ms. One time per step thus fits both, where one fraction
does not. It is pessimistic for a gang within one idle machine.

A gang's first task includes the start of its workers. After four tasks of the plug-in night, the waste was still
0.85 to 1.4 of the work, and the forecast 205 s for a night of 142 s. The moving average now omits that task.

## The end of a run

Fine solves cannot be divided, and the benchmark's last 19.5 s each. With half a solve added to the end of the
divisible work, the forecast was 0.72 of the standard night (seed 1); with one, 0.83 of the mixed night (seed 2).
A second is now added on a full cluster. That count is fitted, and the scheduler changed between these runs.

## Results

    benchmarks/night --night NIGHT --seed SEED --runs 5 --nodes 64 --grid 64x64x16 --steps 25000 --slices 64 --step-cost-us 50000 --no-check

One run each, with sleeping cost, on 32 cores at a load average of 30 to 80. The last two columns are relative to the makespan.

| Night | Seed | Makespan | `plan` | Forecast after a quarter |
|---|---|---|---|---|
| standard | 3 | 156 s | 1.05 | 1.03 |
| mixed | 3 | 148 s | 1.05 | 1.08 |
| plug-in | 3 | 136 s | 0.90 | 0.97 |
| uneven, before the second solve was added | 2 | 207 s | 0.69 | 0.94 |
| native, 8 nodes | 3 | 3.3 s | 0.59 | 2.56 |
| native, 8 nodes, 250,000 steps | 3 | 26 s | 0.64 | 1.04 |

`plan` assumes that no job of the uneven night arrives late. Without artificial cost, gangs on the overloaded host
wasted 2 to 15 times their work in their first tasks and then shrank, so an early forecast extrapolates a cost that
does not last. A sample also omits the waits for a core that such a night then has.

`plan` for 40 standard jobs took 32 s on that host, and 12 s without samples. Each sample creates the model in a
worker of its own; sampling in the validating worker has not been tried.
