# The client: failover, local clusters and output speed

All figures are from one 32-core EPYC virtual machine that other work kept at a load average of 50 to
85, so they vary by up to 2x. The full-size run is `examples/full_size.toml` on 8 local nodes.

## Telling a paused node from a slow answer

A paused process still accepts TCP connections, so only silence reveals it. Legitimate answers are
silent too: a long poll lasts 20 s, and a lost state is recomputed before it is served.

| Option | Why not |
|---|---|
| One response timeout | It must exceed the long poll, so each paused node costs more than 20 s. |
| A timeout that doubles with each attempt | A slow submission is started again on several nodes before one is given the time. |
| Hedged requests | They double the uploads and downloads exactly when the cluster is slow. |
| **Probe `/v1/health` after 1 s of silence** | Chosen. A paused node costs about 4 s, and a busy one is never abandoned. |

The first three were rejected by reasoning and not built. The client uses libcurl, which NetCDF loads
anyway; its progress callback runs the probe.

## `fetch` at the disk's speed

The target is 70% of the slower of link and disk. On loopback that is the disk, measured by
`dd if=/dev/zero bs=16000k count=500 oflag=direct conv=fsync` just before each pair of fetches.

| Version | dd, s | `--raw`, s (system time) | `--output`, s |
|---|---|---|---|
| First | not paired | 19.9 (29.9) | 11.5 |
| First | 7.9 | 14.6 (38.3) | 8.7 |
| Final | 7.3 | 9.4 (3.9) | 7.6 |
| Final | 5.3 | 7.3 (3.5) | 8.0 |
| Final, load average 85 | 5.9 | 12.1 (3.9) | 16.1 |
| Final | 6.5 | 8.9 (4.1) | 8.1 |
| Final | 8.2 | 9.6 (4.2) | 8.4 |

- **Raw files.** The first version wrote each file through the page cache from 8 threads and fsynced it.
  The guess was that hashing or HTTP would be the limit. It was page allocation in the kernel: buffered
  `dd` of 2 GB reached 0.4 GB/s where direct `dd` reached 1.8 GB/s. `O_DIRECT` through an aligned 4 MiB
  buffer cut the system time by a factor of 8 to 10, for one more copy in user space.
- **NetCDF.** HDF5 is single-threaded, so masking and integrals moved to the download threads, and
  writeback to its own. The two changes were made together, and their gain (8.7 and 11.5 s before, a
  median of 8.1 s after) is close to the noise of the benchmark's host.
- The final version's median is 73% and 80% of `dd`. Two of five NetCDF fetches and one of five raw
  fetches missed 70%. A real network link was not measured.
- **Left alone:** `verify` takes 21 s, and its one checking thread hashes both states of each slice a
  second time. That keeps the chain check independent of the download code.

`serial` hashes and writes on a second thread. Twenty full-size slices took 16.6 s to raw files and
15.7 s to NetCDF, against 16.2 s with no output.

## Local clusters

- **Ports** come from outside the kernel's ephemeral range. With `bind(0)`, an outgoing connection of
  another node can take a dead node's port, and the node cannot restart on it.
- **Readiness** is polled through `alive_node_count` of `/v1/health`. Asking 1,000 nodes for their
  member lists would move a million entries per round, so at most 16 are asked per round, to learn which
  nodes are missing or removed. 1,000 nodes start in 23.7 s and stop in 1.6 s.
- The first version counted only nodes that saw all others. It showed 0 of 1,000 until the last moment,
  and its stall timeout would have ended a slow but healthy start. Progress is now the sum of all views.

## Validating a batch

No job is submitted until all are valid. The client creates each model itself where it has it, which
also works without a cluster, and asks `/v1/plan` otherwise. Forty full-size jobs took 3.7 s one at a
time and 1.5 s on 8 threads. Only the built-in model is validated in parallel, because a plug-in may keep
global state. For the same reason `fetch --every` and `verify --recompute` solve in child processes.

## Bugs that end-to-end use found

- `drain` on one node just after `resume` on another was acknowledged and lost: its version was not higher.
  Mode versions now follow the wall clock.
- A host that `cluster init` put on a loopback address advertised HTTPS and served HTTP.
- The error for a UTF-16 job file echoed its bytes, so the message itself was not valid UTF-8.
- `plan` counted three stored states per slice, 24.6 GB at full size. The run stored 31.9 GB.

## Inputs at the design limits

One pass over every command, against 4 local nodes at a load average of up to 15.

| Input | Slowest commands |
|---|---|
| 4,096 slices of 11 x 7 x 3 | `fetch --raw` 1.7 s, `verify --serial` 1.2 s, `trace` 0.9 s, `watch` 0.3 s; `status` of an active latency run 1.6 s |
| Three states of 128 MiB | `verify --serial` 4.5 s and 1.2 GB, `fetch --output` 2.8 s, `submit` 2.2 s; `model check` 35 s and 2.7 GB |
| 200 active runs | `submit` of all 1.1 s, `plan` of all 0.7 s, `list` 0.09 s |
| 3,000 ended runs | `wait` for all 3.7 s, the status page 1.8 s, `list` 0.4 s |
| 40 full-size jobs | `plan` 5.1 s; the node validates a plan's jobs one at a time |
| A 214 MB NetCDF file: three compressed fields of 985 x 661 x 50, regridded to 1/3 degree | `plan` of one job 5.8 s; `submit` of ten 48 s |

Only the last grew with something that the job does not need: each job of a batch read and regridded the
same fields. They are now read once per selection, and `submit` of the ten takes 7.5 s. Alternating
with 0.1.0, `plan` of the ten took 46.7, 40.9 and 47.3 s against 6.7, 5.9 and 7.1 s. The remaining read is
a third page faults, and much of the rest is zlib.

Each job still uploads its inputs. Skipping repeated uploads was written and dropped: a node that restarts in
between refuses the job with a 400, which the client does not retry.

## Spreading a batch over nodes

`submit` sent its eight concurrent requests to one node, which creates two models at a time to validate
them. Each thread now prefers another node. For 40 jobs on the full grid, with 64 local nodes on a busy
host, six runs each in alternating groups of three:

| | One node | Eight nodes |
|---|---|---|
| 200x200x50 | 7.7 to 11.7 s | 3.0 to 4.3 s |
| 32x32x8 | 0.42 to 0.57 s | 0.43 to 0.62 s |

The first column has five voters and the second sixteen ([run-record.md](run-record.md#sixteen-voters)).
With sixteen and one node, the small batch took 0.54 to 0.80 s. A paused node is now eight times as likely
to delay one job of a batch, but it no longer delays the others.

## The state `queued`

The API has this state, and never reports it. A trial derived it from the slice activity: a run was queued
until the answering node had seen one of its tasks start (4a58ffb). The history checker found seven
violations in its first 30 s. Nodes learned of the start at different times, and a takeover resets slice 0's
activity, so a status went from `running` back to `queued`. The trial is reverted. A correct version must
store the start in the run's record, with the majority read and write-back of the certificates. Calling a run
queued until its first slice is saved would be monotonic, but false for minutes at full size.

## The trace in Perfetto

It has not been opened there: neither Debian 12 nor conda-forge packages the trace processor. Perfetto's
issue tracker names two things that its JSON importer mishandles, overlapping complete events on one track
(issue 4280) and process 0 (issue 394). A trace of 48,000 spans had neither, and a test now checks both.

## Times of every command

Wall time against 8 local nodes on a 32-core AMD EPYC virtual machine, as the range of three runs. The
small run is `examples/small_basin.toml` (4 MB of results), and the full-size run
`examples/full_size.toml` (8.2 GB).

| Command | Small, s | Full size, s | Peak memory at full size, MB |
|---|---|---|---|
| `status`, `list`, `wait`, `cancel`, `watch`, `delete` on a complete run | 0.03 to 0.04 | 0.03 to 0.07 | 21 |
| `submit`, `plan`, on a busy host | 0.04 to 0.09 | 0.32 to 0.42 | 84 |
| `trace` | 0.03 to 0.04 | 0.07 | |
| `fetch --step`, in the middle of a slice | 0.05 | 0.91 to 0.96 | 87 |
| `fetch --raw` | 0.06 to 0.07 | 8.6 to 9.6 | 190 |
| `fetch --output` | 0.07 to 0.08 | 5.5 to 5.7 | 354 |
| `verify` | 0.06 | 16 to 17 | 462 |
| `verify --serial` | 0.27 to 0.30 | 327, in one run | 465 |

At full size, `fetch` reaches 74 to 99% (`--raw`) and 126 to 153% (`--output`) of the rate at which
`dd oflag=direct conv=fsync` wrote the same volume just before, which was 1.0 to 1.2 GB/s. Its memory
depends on the size of a state, not on the number of slices. `cluster up` takes 0.4 s for 8 nodes and
24 s for 1,000.
