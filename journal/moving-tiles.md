# Where does a gang's time go on one-core machines, and how do steps share messages?

**Problem.** A fine gang of 13 cost 1.25 times its charge, and a coarse one about twice.

All figures are from one-core AMD EPYC virtual machines in `spin` mode, at 200x200x50 and 540 ms per step. Their traffic
passes through tunnels on the same core. Speeds vary between machines and from minute to minute.

## Prices

A ring of 14 plain TCP programs spun between their messages. Each price is the lost core time, sender's plus receiver's.

| Item | Price |
|---|---|
| A message of 64 bytes; of 16 kB | 0.45 ms; 0.6 ms. The tunnel's own thread shows only a quarter of it. |
| A byte of a 200 kB message | About 15 ns |
| A step longer than TCP's 40 ms delay of acknowledgements | Up to one more packet per message |
| A saved state (one profile) | 0.35 s on the leader, 0.45 s on the slice's owner, and 0.15 s on the other holder |

| Percent of a core, mean of 64 machines | Computation | Idle | Tunnels | Steal | Daemon | Rest |
|---|---|---|---|---|---|---|
| A spinning shell | 97.1 | 0 | 1.0 | 1.1 | | 0.8 |
| The same beside an idle node, just after its start | 94.9 | 0 | 1.7 | 1.9 | 0.6 | 0.9 |
| Minutes 2 and 3 of the reference night at aac231d | 82.3 | 7.3 | 4.2 | 3.1 | 1.0 | 2.1 |

The tunnels send two packets per second to every other machine by themselves. The night at b7f26ef shared its network
with two other clusters, which probably explains part of its overhead: its gangs of 13 took 264 slot seconds per slice,
and these took 250. `spin` does credit the kernel's CPU time, and coordinators used 0.1% of all cores.

**Roofline.** The platform and an idle node take 3 to 5%. A tile's edges cross the network once per step, whatever the
schedule: 61 kB on 14 members and 36 kB on 64, or 2.4 and 6.5% before compression. That allows about 1.07 and 1.11.
One message per neighbour and step cost four to five times as much as those bytes.

## Tiles that move

If every tile moves by one column along the diagonal in each step, it needs values only from the tiles ahead of it.
Those compute their trailing edges for many steps without any input, and send them at once. A second round completes
the corners. After such a *leg*, all tiles move back. No cell is computed twice, so charges and counted work are
unchanged. `tiling/shift_planner.cpp` derives the rounds from each column's dependencies, for any layout.

| Rejected | Why |
|---|---|
| Deeper halos | 2.8% of redundant cells per further step on 14 members. They remain for cheap cells, and where three latencies exceed a leg, as on 512 members. |
| Strips, which have two neighbours (not built) | Whole rows unbalance 14 members by 5%, and the bytes do not fall with the gang's size. |
| Swept regions that stay in place (not built) | Half as many bytes again, since each filled valley must be sent back. |
| [Rings](ocean-heat-tiles.md#rings), last in 6ed30c9 | They tolerate longer pauses, but their members were idle for 5.9% of the time, against 4.7 to 7.2%. |

| Per member and slice, from `ocean_heat_gang_benchmark` | 14 members | 64 members |
|---|---|---|
| Fine, with a largest shift of 1/3, 1/4, 1/5, 1/7 of a tile's side: messages | 87, 94, 97, 129 | 248, 262, 317, 447 |
| The same: modeled time over the ideal, at a latency of 1.5 ms | 1.35, 1.18, 1.10, 1.01 | 1.36, 1.19, 1.06, 1.01 |
| `multirate` at 1/7: messages, of which 14 members sent 435 before | 81 | 204 |

In a long leg, most of a tile precedes its first message, and little is left to overlap. The shift is therefore
0.75 times the square root of the side. A multirate column takes its earlier tendencies along, which makes 2.4 times
the bytes. Each deep level moves as far as its stages allow, and all levels share their messages.

## Each change

Seconds between a gang's gathered results, over the ideal, without its first slice. Fine slices have 260 steps on 14
machines and 390 on 63. For *coarse*, a temporary patch made a sequential run solve 1,560 steps of `accuracy-level-8`
per slice, so each result was also saved. Each value is one run of 3 to 8 slices.

| One set of 14 machines | Fine | Coarse |
|---|---|---|
| aac231d | 1.21 | 1.49 |
| Moving tiles (45927bf), at 1/7 and at 1/10 of the side | 1.18, 1.15 | 1.41 |
| And compressed frames (477a001), with 75% and 85% of the bytes | 1.15 | 1.41 |
| And new layouts without a scatter (dfcaa94) | 1.15 | 1.49, under a profiler |

The last two gain nothing above the noise here. By the prices, compression saves 0.6% on 14 members and 1.6% on 64.
A new layout had idled all members for 0.2 to 0.3 s.

| Three further sets of 14, run at once | Fine | Coarse |
|---|---|---|
| aac231d | 1.29, 1.17, 1.17 | 1.46, 1.53, 1.49 |
| The three changes above | 1.19, 1.15, 1.15 | |
| And no idle worker or spare files on a slice's owner (405b421), with tasks in parts | 1.20, 1.13, 1.13 | |
| The same with transfers and coordinators at nice 14 (not kept) | 1.39, 1.13, 1.15 | |
| At nice 7, and the noise of short solves is forgotten (2799aa5) | 1.18, 1.16, 1.16 | 1.32, 1.32, 1.38 |

One machine of the first set was at times 30 to 55% slower. After three parts of 0.6 s, the balancer took that for noise
during five slices. It now reacts to the first one, and that set ran at 1.13 from its third.

| 63 members | Fine (1 or 2 slices) | Coarse |
|---|---|---|
| aac231d | 1.66 | 2.64 to 3.13 |
| The first three changes | 1.47 with a shift factor of 1; 1.60 | 2.14 to 2.61 |
| The same with a shift factor of 1.1 | | 2.07 to 2.69 |

An attempt's first task takes about 0.5 s more on 14 members and 1.2 s on 63. Without artificial cost, 32 slices on 10
local nodes took 13.3 to 14.6 s before and 13.2 to 14.3 s after the first three changes, or 14.6 to 15.3 and 14.1 to
15.6 s at the default tolerance (three alternating runs).

## Wrong guesses

- **That socket options would help.** Clearing `TCP_QUICKACK` saved no packet. A receive buffer of 4 MiB gave 1.42 for the
  coarse gang, and with CUBIC instead of BBR 1.42 too, against 1.41.
- **That a more eager balancer would use the cheap new layouts.** We replayed the measured slowdowns of 14 runs through
  `TileBalancer`. The busiest member took 1.152 with today's thresholds, and 1.148 to 1.156 with 31 other settings. Which
  member is slowest changes too often.

## What is left

- **Of a fine gang's 1.14, the mean member's overhead is 0.075, and the slowest member's 0.05 more.** Only a balance within
  a solve could follow the latter. Moving tiles could do that by ending a leg elsewhere.
- **A coarse gang of 63 is 45% efficient.** A leg computes for about 9 ms, and loses as much to packets, latency and the
  uneven costs of the mixed layer. All deep levels but the first could share the mixed layer's legs, and constant fields
  need not travel back.
- A state still makes three hops, and the leader gathers every task, also a part that nobody reads.
