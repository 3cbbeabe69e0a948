# Moving a gang's tiles and halos

**Problem.** A gang of 512 computes a step in 1 ms on machines with one core, so every copy, system
call and thread switch on the halo path counts. Gathering, hashing and writing 16 MB for each slice must
not stop the members, and any member may die, pause or lose one link.

Unless stated otherwise, figures are from `gang_benchmark` at 200x200x50, one run each, on a 32-core
virtual machine with a load of 20 to 120 from other work. Only the last section has figures from an idle host.

[moving-tiles.md](moving-tiles.md) has the prices on real machines, compression, and new layouts without a scatter.

## The first design

The last section replaces its heartbeats, its links per attempt and its socket pairs.

| Choice | Rejected, without being built | Why |
|---|---|---|
| The solver's thread sends and receives, with one system call each | Asio | Its epoll set would wake the network thread for every halo. |
| Heartbeats on every link, counted by the side that waits | `TCP_USER_TIMEOUT` | It also fires when a healthy receiver computes for long with a full window. |
| Links last for one attempt | Keeping them | Closing them cancels a blocked solve, and no stale frame can survive. The price is the handshakes of each resize. |
| A collector without a model, which gets the tiling from member 0 | A model in each collector | Memory, and the time to create it. |
| A socket pair within a node | Shared memory | Socket copies and wake-ups are under 10% of a gang's CPU time. |

## Measurements

| Gang | Time per slice |
|---|---|
| 16 nodes, 540 ms per step in sleep mode, 60 steps; ideal 2,025 ms | 2,067 ms |
| The same with speeds that spread 2x, unknown to the gang: first three slices | 3,037 ms |
| The same after its one change of layout | 2,074 ms |
| 256 nodes, 540 ms per step, 390 steps, load 50 to 85; ideal 823 ms | 3,500 ms, after 11 s of start-up |
| No artificial cost, 390 steps: one member | 770 to 1,390 ms |
| 16 members on four nodes, at halo depth 1; with measured hints | 700; 410 ms |
| 16 members on one node, at halo depth 1; with measured hints | 570; 320 ms |

Without artificial cost the model's kernel takes 60% of a cluster's CPU time, and the daemons 3.5%. A
member peaks at 123 MiB alone and 38 MiB as one of 256. A collector peaks at 88 to 157 MiB.

**Balancing.** A layout computed from noisy times always appears to gain on those same times. A candidate
therefore comes from earlier solves and is judged on later ones.

## Wrong guesses

- **That an attempt can learn its hints from its own solves.** That left three solves at halo depth 1, and
  gangs are resized every few slices. Members now time two steps and a few reductions first, and carry
  hints and speeds to the next attempt. On a loaded host the reductions' median is still too low, and the
  depth is right only from the fourth solve.
- **That `std::ranges::copy` is `memmove`.** For bytes it was a loop with 8.5% of all CPU time.
- **That the failure timeout suits a handshake.** Beside 256 members that were creating their models, the
  collector's round of handshakes took longer, and a member closed its link.
- **That the daemon should outrank every worker.** On real one-core machines a gang of 11 took 7.2 s per
  slice instead of 4.8. The suspected cause is that a transfer on any member's core stalls them all. Members
  now outrank transfers and collectors. The gain of that change was not measured on the benchmark's host.

## Slow members

This detector was removed, because it took a costly tile for a faulty member ([gang-coordinator.md](gang-coordinator.md)).
The collector compares the members' busy times since the last heartbeat at which none stood out. It adds
each other member's longest phase first: otherwise a member at half the speed would be named whenever one
phase lasts longer than the failure timeout. A gang of one, and a hang in `create`, are left to the leader's timer.

## Links that outlive an attempt

**Problem.** A resize repeated every TLS handshake, 12 s with 511 members, and gangs are now many and
often resized. A remote halo had four copies and a checksum under TLS.

| Choice | Rejected, without being built | Why |
|---|---|---|
| The member with the lower ID opens the link | Either side opens one | Neighbours start together, which would double the handshakes. |
| Only a link that the attempt has used can fail it | Any link of the roster | Former neighbours leave at every resize. |
| Pings after a silent interval; the network thread drains each link once per interval | Heartbeats on every link | Idle links accumulate, and each packet costs a one-core machine CPU time. The price: a pause of 4 to 5 intervals can count as silence, instead of 5 to 6. |
| Rings in a `memfd`, with a socket for wake-ups | Named memory and futexes | The kernel frees the memory of a killed member, and the socket reports its end. |
| Halos as they are | Differences from the previous steps | We estimated a gain of 0.3% of a real step. |

With 64 nodes and two steps per slice (`slices_per_attempt=1`, load 60 to 70, two runs), a slice after a
resize by one member took 0.14 to 0.54 s, with its layout, scatter and gather. The first one took 1.3 and
1.6 s, with the workers' start, and a resident slice 0.02 to 0.12 s. 511 members were not measured.

### Short steps

Milliseconds per slice without artificial cost, on an idle 32-core virtual machine whose serial solve takes
1,140. Rows of two values and rows of three are from different machines of that kind.

| Change | 28 members on one node | On 28 nodes |
|---|---|---|
| Sockets, links per attempt | 283, 367 | 352, 358 |
| Shared memory with a spin of 0.1 ms; TLS with fewer copies and no checksum | 204, 292 | 315, 401 |
| The same without any spin | 254, 289, 381 | 295, 331, 371 |
| A spin of 1 ms on both channels | 178, 190, 196 | 259, 275, 280 |
| The same without the back-off after a contested yield (not kept) | 156, 168, 213 | 271, 271, 281 |
| The spin, and the latency from timed reductions only | 158, 181, 212 | 246, 261, 268 |
| The spin, and a fixed halo depth of 1 without overlap | 159, 166, 167 | 236, 236, 240 |
| The same at depth 2 | 145, 152, 154 | 211, 212, 223 |
| The same at depth 4 | 166, 176, 181 | 196, 228, 241 |

**Wrong guess:** that copies were the cost. The new channels alone gain nothing that exceeds the noise. The
spin does, and it also lowers the busy time on one node from 116-171 to 92-100 ms, probably because a member
keeps its core and cache. The back-off is for hosts with more threads than cores; its gain was not measured.

The planner still overlapped exchanges, which it now avoids for cheap cells below a latency of 1 ms. The
waits within a solve include jitter, which grows with the depth: about 0.28, 0.42 and 0.8 ms per exchange at
depths 1, 2 and 4 on 28 nodes. Members with short steps therefore time the latency after each scatter. These
two changes were timed together only on a loaded host, where the noise exceeded their effect.

| 64 sequential slices of `examples/full_size.toml`, seconds | 2 nodes of 16 slots | 32 nodes |
|---|---|---|
| Serial, extrapolated from 8 slices | 73 | 73 |
| Before, with the previous scheduler | 25.4, 30.6 | 27.8, 28.9 |
| New links and scheduler | 16.7, 19.5 | 24.4, 26.5 |
| A spin of 1 ms, and one coordinator per gang | 13.8, 14.3, 14.6 | 17.8, 18.6, 19.0 |

Even at depth 2, the 28 members are busy for twice the serial time together. Alone on another host, a tile
takes 1.15 times ([ocean-heat-tiles.md](ocean-heat-tiles.md)), so we suspect that two virtual cores share a
physical one.

### Unsplit solves

A gang of one often grows in mid-task, and a model cannot be interrupted. Its fine solve therefore runs in
calls of about a second. A fixed second would ruin a model with a high cost per call, so calls of one and
two steps first measure that cost. An unsplit coarse solve is still one call.
