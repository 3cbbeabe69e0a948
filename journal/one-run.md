# One run on 512 machines

**Problem.** At 156272f, a split in space took 23 minutes for a 30 h run, and the default Parareal saved 37 of 512 slices
in 7 minutes. [Segments](segments.md) and [a gang for each](execution.md#one-run-on-512-nodes) were to replace that.

All trials solve AN with seed 2511 on 200x200x50 cells, at 540 ms per step in `spin` mode, on 512 one-core virtual
machines. Their tunnels delay the first packet to a peer by up to seconds. Each trial was made once.

| Commit | Schedule | Seconds | Simulated | Gang failures | Machines lost |
|---|---|---|---|---|---|
| 4da02e0 | Latency | 667 | 497 | 6 | 0 |
| 4da02e0 | Default | Cancelled with 10 slices after 460 | 515 | 14 | 0 |
| c8f9f52 | Default | **509** | 515 | 1 | 1 |
| c8f9f52 | Latency, on 511 machines | **439** | 468 | 1 | 2 |

We did not inject those losses, and do not know their cause. The surviving nodes had used at most 184 MiB.

## What the first trials found

A rehearsal on 64 machines cannot have a gang of 150, and the simulator delays a first packet without congesting
anything. Both therefore missed this chain of events:

1. A gang doubled from 74 to 148 or 296 members, and its leader opened all those links at once.
2. That leader was silent for over 6 s, with a mostly idle core in the one sample that we took. Its leases expired.
3. They expired one after another, so the one outage failed three attempts within 4 s.
4. Three failures meant that the job cannot be split. The slice then took 217 s on one core while 511 idled.

The latency run had saved 508 slices after 442 s when this happened. c8f9f52 makes three changes, which we did not
measure separately. Beyond 64 members, a gang adds at most 32 per task. It does not grow beyond the square root of its
remaining work over 0.1 s. And a gang tries again 12 s after a fallback, beside the owner's solve. The independent
reading then found that this retry could stay hedged for ever in a gang of two, which 3b9a98e fixes.

**The price:** a simulated sequential run on 512 nodes takes 23 minutes instead of 16, as it reaches its size later. A
scatter through a tree would remove the cause, and was not built.

## Gang speeds

Slot seconds per task in the first trial. A fine slice is charged 211 s.

| Members | 17 | 36 | 60 | 73 | 148 | 292 |
|---|---|---|---|---|---|---|
| Fine | 243 | 269 | 303 | 334 | 409 | 619 |

A coarse solve of 16 slices took 9 s on 58 members, and 7 s on 146. The chain thus takes at least 4 minutes, and
sets the limit: 6 minutes need fewer exchanges in the coarse solver.

The choice of a latency run's method had assumed that fine gangs scale better and coarse ones worse. It gave ANW a
sequential gang, for 23 simulated minutes. With these speeds it gets the single sweep, for 15.
