# MPI and OpenMP executables

Unmodified MITgcm gave its own bits through an adapter, with these faults.

| Fault | Options | Choice |
|---|---|---|
| Two solves of two ranks took 175 s instead of 14: each `mpirun` bound its ranks to cores 0 and 1 | Assign cores to each solve; or bind nothing | Bind nothing, which took 14.4 s against 13.5 s for one solve. An assignment would need agreement among the nodes of a host, and a new one after each preemption. |
| Preemption stopped only `mpirun`, because each rank has its own process group | `SIGTSTP`, which only some launchers forward; a cgroup, which needs delegation; or the descendants in `/proc` | The descendants. They are stopped before any is killed, since a killed parent's children leave the tree. |
| A cancelled solve left 4 MiB per rank in `/dev/shm` | `SIGTERM` and a grace period, which a killed node cannot give; `TMPDIR`, which may be a disk; or a directory in `/dev/shm` | The directory, removed with the worker's `TMPDIR`. |
| `mpirun` found one slot inside our Slurm task | Options for each launcher; or hide the allocation | Hide it, which also keeps ranks off the other hosts. |
| A model's error was "signal 6" | A message callback, which an executable cannot call; or its output | The node reads each worker's output through a pipe, and appends its end to the error. |
| `plan` predicted 9 min for 5 s, from the difference of two calls, and ignored the start for each sample | Repeat every call; or lengthen calls until two agree | The latter, with start-up and step times fitted separately. |

Measured once each on a busy 32-core host: one and two concurrent solves of a two-rank test program took 3.5 and 6.8 s
before, and 3.3 and 3.6 s after. `plan` now gives 4.7 s for that run of 5.3 s, and 17.2 s for a sampled one of 17.8 s.

That fit still stopped after 20 s, however little the steps had added to a call. With a simulated start of 12 s that varies by
10%, it gave 0 to 16 times a step of 10 ms. It now continues until the steps take 35% of the start-up time. If the node's 30 s
end first, `plan` predicts nothing. A longer timeout was rejected, because a sample runs beside the node's solves.

## A program that binds itself

The environment does not override `mpirun --bind-to core`, or `OMP_PROC_BIND` in a model's own run script. Giving each worker
its own cores would not help: under `taskset -c 8-15`, Open MPI 4.1 still binds its ranks to cores 0 and 1. A seccomp filter for
`sched_setaffinity` would forbid setuid container launchers, and was not built. The node instead resets the affinity of a
busy worker's descendants in every heartbeat interval. It keeps a binding that uses all its cores, which leaves none idle.

Seconds from submission to the end, for runs of two ranks or threads on two local nodes with 16 cores in all, and with
`OMP_PROC_BIND=true` in the nodes' environment. Each range covers three alternating runs.

| Program | One run | Four runs | One run, with the reset | Four runs, with the reset |
|---|---|---|---|---|
| `mpirun` | 3.6 to 3.8 | 3.9 to 4.0 | 3.7 to 4.4 | 3.8 to 4.0 |
| `mpirun --bind-to core` | 6.2 to 7.7 | over 20 | 3.7 to 4.5 | 3.8 to 4.1 |
| OpenMP | 0.9 to 1.2 | 1.0 to 1.2 | 0.9 to 1.1 | 1.1 to 1.2 |
| OpenMP that sets `OMP_PROC_BIND` itself | 0.9 to 1.2 | 6.7 to 17.8 | 0.9 to 1.0 | 1.7 to 1.9 |

Bound ranks left the nodes' cores for two that other programs were using, which slowed even a single run. The last cell shows the
remaining cost: up to one heartbeat interval for each start of the program.

The client had two faults of this kind. The temporary cluster of `run` had one slot per node, and so refused every MPI job.
`verify --recompute` and `fetch --every` started one solve per core, whatever its number of ranks.

## Under a real Slurm

With Slurm 22.05, `MpiDefault=pmi2` and two `slurmd` on one host, `night.sbatch` completed a job that calls `mpirun -n 2` and one
that starts an MPI program directly. The ranks of each solve stayed on their node. 156272f saved no slice of either in 90 s.

## Why ranks across nodes are not planned

Prototypes ran MITgcm on four one-core nodes of one host, with the serial bits. A small step takes 8.9 ms serially.

| Option | Small step | Why not |
|---|---|---|
| The user's `mpirun` with our launch agent, or our PMI server | 11.7 ms | Cleartext traffic on new ports, and a stopped rank hangs the solve. |
| Real MPI in a tunnel | 44 ms | Slow on one-core nodes, even before encryption. |
| Our own subset of `libmpi` over TLS | 11.8 ms | We would maintain a part of MPI, an estimated 4,000 lines. |

A step at 200x200x50 has a chain of 578 dependent messages. On 12 nodes with a latency of 25, 50 or 250 µs, the
estimated speed-up is 5.5, 4.2 or 1.5, so a 30 h run would take 5.5 to 20 h under any option.
