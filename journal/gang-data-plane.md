# Moving a gang's tiles and halos

**Problem.** A gang of 512 computes a step in 1 ms on machines with one core, so every copy, system
call and thread switch on the halo path counts. Gathering, hashing and writing 16 MB for each slice must
not stop the members, and any member may die, pause or lose one link.

Unless stated otherwise, figures are from `gang_benchmark` at 200x200x50, one run each, on a 32-core
virtual machine with a load of 20 to 120 from other work. None is from an idle host.

## Design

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
  now outrank transfers and collectors. The gain of that change was not measured on this host.

## Slow members

This detector was removed, because it took a costly tile for a faulty member ([gang-coordinator.md](gang-coordinator.md)).
The collector compares the members' busy times since the last heartbeat at which none stood out. It adds
each other member's longest phase first: otherwise a member at half the speed would be named whenever one
phase lasts longer than the failure timeout. A gang of one, and a hang in `create`, are left to the leader's timer.
