# Worker processes

## Problem

A model must not be able to crash or stall its node, and may keep global state or start programs of its
own. A node runs short chain tasks of several runs in turn, so the isolation has to be cheap per task.

Figures are from `build/bin/io_benchmark` under the load described in
[blob-transfer.md](blob-transfer.md).

| Task, from start to published output | 16 KiB state | 16 MB state |
|---|---|---|
| First task, with process start and model creation | 6 to 20 ms | 72 to 130 ms in the better runs |
| Distance of two states | 0.13 to 0.19 ms | 3 to 9 ms |
| Correction: three inputs, one output | 0.23 to 0.45 ms | 23 to 46 ms |

Of a full-size correction, 11 to 15 ms is the SHA-256 of its output, which names the blob. Worse runs
reached 300 ms, and 1.8 s for a first task, because a worker yields to every other process.

## Options

Kernel time of the worker for one solve, one distance and one correction at 16 MB, from `perf record`:

| Variant | Three runs, ms | Kept |
|---|---|---|
| Outputs written in 256 KiB chunks, freed memory retained | 34.7, 35.5, 36.4 | |
| Each output in one `write` | 40.8, 48.5, 54.1 | no |
| Freed memory not retained | 35.0, 38.8, 40.2 | yes |

- We first blamed the time in page zeroing on `malloc`, and raised its thresholds so that outputs reuse
  memory (commit 338d71c). That gained under 2 ms per output and keeps a state's worth of memory in each
  idle worker, so we reverted it. The zeroing came from the single large `write`, and disappeared from
  the profile with chunks. Our explanation, not verified: the page cache allocated 2 MiB folios, which
  this virtual machine had returned to its host.
- Inputs are verified on every use by XXH3. With SHA-256 instead, the best distance took 33 ms and the
  best correction 74 ms.

## The pool

Creating the model costs as much as several tasks' overhead, so idle workers are kept. A process is
never reused for another job, since a model with global state may not survive a second `create`. At 16
MB a worker held 110 to 140 MB with its inputs mapped, so the pool is bounded by measured memory, not by
count. On 8 nodes with 3 full-size runs of 12 slices, 41 workers served 552 task spans; the largest node
had 560 MB in workers and 15 MB in its daemon. Transfers were 3% of the critical path, at 3.9 s per fine
solve.

With the multilevel method a worker holds 90 to 200 MiB, and up to 275 MiB during a task. We sampled the
resident memory of each node's processes every 0.1 s, on 4 nodes with 6 full-size runs of 6 slices, once
per limit:

| Pool limit | Largest node | Workers started | Elapsed |
|---|---|---|---|
| 600 MiB | 789 MiB | 50 | 51.5 s |
| 512 MiB, chosen | 677 MiB | 65 | 51.6 s |

A worker is prepared when a slice learns of a new input. At first any worker of the job counted, even a
busy one, so a chain task that preempted its own run's solve waited for a second model. Now only an idle
one counts, and it is marked as just used. By itself this shortened a distance beside a fine solve from
136 to 105 ms, and a coarse solve's overhead on busy machines from 183 to 151 ms. The latter is near the
noise, and a hop on idle machines gained nothing
([real-night-without-gangs.md](real-night-without-gangs.md#the-fixed-cost-of-a-hop)).

A slice's first input was announced a hop ahead, but a later one only when it was ready. The new worker
then shared the core with the transfer, and the profile showed it still creating its model 200 ms into
the task. A slice that gets an input now sends its successor an empty push, unless it has pushed
something in the last 10 s. By itself this took about 30 ms off the mean coarse solve, which is near the
noise ([real-night-without-gangs.md](real-night-without-gangs.md#the-rest-of-a-hop)).

## Spare files

On a virtual machine with free page reporting, a write to a new file faults in the host: 16 MB take 60
ms, against 5 ms for memory that was used recently. A hop writes three such files. The node now keeps
four sparse files whose page cache it has allocated by reading them, and replaces those that were used
once no chain task or incoming transfer has needed the core for a second.

By itself this shortened a correction from 95 to 39 ms and a hop with a correction from 362 to 278 ms.
It moves the faults and does not remove them: the solves off the chain took 60 to 170 ms longer, and
each daemon used 0.25 to 0.4 s more CPU time in an 80 s trial.

- `POSIX_FADV_WILLNEED` returned in 1 ms, and the write still took up to 70 ms. After `read` it took 3
  to 7 ms.
- Not tried: overwriting the files of removed blobs, which would remove the faults. A night's first sweeps
  have no such files, and it would damage a backup made of hard links.
- Not tried: freeing the model's scratch memory before each write, so that the page cache gets it. The
  next solve would fault it in again, inside the artificial cost, which only hides the overhead.

## Temporary files

A model that is killed cannot remove its scratch files: the `aquifer` example left 300 directories
during our tests. Each worker of a loaded model now has its own `TMPDIR`, named after its node, which the
daemon removes. The data directory would have been a simpler parent. But if that disk failed during a
solve, the model would report an error, and that counts as a value and can fail the run.

## Dying with the daemon

`PR_SET_PDEATHSIG` kills only the worker, and leaves the programs that a model has started. A signal
handler that kills the group cannot run while the worker is suspended. Instead the worker inherits the
read end of a pipe with `O_ASYNC`, `F_SETOWN` set to its process group and `F_SETSIG` set to `SIGKILL`.
When the daemon's end closes, for whatever reason, the kernel kills the whole group.

## Artificial cost

We could have started the cost's clock when the task starts. Model creation, input verification and
output writes would then hide inside it, and a scaled-down night would look better than a real one. Only
the computation, which includes the outputs' digests, counts toward the cost. In 0.1.0 the second check
of the inputs, about 2 ms, counted too by mistake.

## A child that stayed stopped

`scripts/test` on two cores timed out once in the `aquifer` example, at 48 of 60 slices. Twelve
concurrent loops of that test, each on two cores, hung in 6 of about 70 runs. Each time we looked, a
worker's child was stopped between `fork` and `exec`: it had got the SIGSTOP of a preemption but not the
SIGCONT, although both go to the process group. We did not trace the race in the kernel.

A resumed worker now gets SIGCONT every 250 ms until its task ends or is suspended again. The same loops
then passed 96 of 96. A cgroup freezer would have no such race, but needs privileges that a node may lack.
