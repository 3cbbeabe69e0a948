# Where does a night's time go?

A healthy mixed night on 512 nodes took **114.2 s against a limit of 100 s**, and its long tail was 0.7 s. These are 512 local
processes with sleeping steps on one 32-core host, **not 512 machines**: they share a disk and a loopback interface, and nothing competes
for a step's core. [real-night](real-night.md) and [night-overhead](night-overhead.md) have earlier nights on real machines.

    scripts/build && sudo apt-get install ferret-datasets
    benchmarks/night_phases --night mixed --runs 40 --grid 64x64x16 --steps 6400 --slices 64 --step-cost-us 200000 --seed 7

`--runs 5` and `--runs 20` give 64 and 256 nodes. `night_phases` runs and checks the same night as `benchmarks/night`. It also times
a `status` every 0.5 s, reads the nodes' counters near the end, and summarizes the trace. The programs are those of 0f16454b, between 0.5.0 and 0.6.0.
The host was an otherwise idle AMD EPYC virtual machine with ext4. Each column is one night; that of 64 nodes is the first of the three [below](#the-cost-of-the-fixes-since-050).

**The limit** is all serial work divided among all slots: 40 runs x 6,400 steps x 0.2 s / 512 = 100 s, and the same at the other sizes.
It allows nothing for submission, exchanges or saving. The full job has 31 times the steps, 31 times the cells and 0.54 s per step.

## The table

| | 64 nodes | 256 nodes | 512 nodes |
|---|---|---|---|
| Makespan; limit, s | 106.6; 100 | 107.8; 100 | **114.2; 100** |
| Runs that completed and passed `verify --serial` | 5 of 5 | 20 of 20 | 40 of 40 |
| W; blamed nodes, stalls and failed gangs | 1.000; 0 | 1.000; 0 | 1.000; 0 |
| Busy share of the host's cores, mean | 5% | 23% | 50% |
| **Phases: half / 90% / last, in s since the first run's submission** | | | |
| Submission, by runs (`submitted_at_ms`) | 0.00 / 0.26 / 0.26 | 0.48 / 1.60 / 2.07 | 2.26 / 7.48 / 12.84 |
| Start, by nodes: the first task or tile that it finished began | 0.58 / 0.97 / 3.24 | 1.39 / 2.01 / 3.23 | 2.58 / 4.45 / 10.12 |
| Solving, by nodes: its last task or tile finished | 106.22 / 106.42 / 106.46 | 107.08 / 107.33 / 107.51 | 112.68 / 112.99 / 113.68 |
| Completion, by runs (`finished_at_ms`) | 106.27 / 106.48 / 106.48 | 107.20 / 107.46 / 107.57 | 113.13 / 113.53 / 113.83 |
| Long tail of solving, from 90% of the nodes to the last, s | 0.03 | 0.18 | 0.69 |
| **Single requests: median / 99th percentile, s (count)** | | | |
| `parareal status`, with the start of its process | 0.027 / 0.081 (201) | 0.098 / 0.231 (181) | 0.218 / 1.134 (157) |
| A task, from its start to its result | 1.60 / 1.93 (340) | 1.59 / 2.11 (1,346) | 1.60 / 2.15 (2,695) |
| From a run's last task to its completion; median / maximum | 0.018 / 0.024 (5) | 0.061 / 0.200 (20) | 0.214 / 0.755 (40) |
| The one `parareal submit` of all runs | 0.55 | 2.44 | 13.41 |
| **Node time up to the last counter reading before the 90%** | until 104.1 s | until 103.2 s | until 109.6 s |
| Computing tiles that finished, which is mostly the sleep | 93.1% | 93.0% | 88.9% |
| Tiles that were abandoned | 0.3% | 0.2% | 0.6% |
| Halo exchanges: sending, receiving and waiting for other members | 4.2% | 3.5% | 5.2% |
| The rest of a member's time: formation, scatter, gather, waits for input, the tile in progress | 1.9% | 1.7% | 2.6% |
| Waiting in no gang; tasks outside gangs took under 0.01% | 0.6% | 1.6% | 2.7% |
| **Concurrent with those five, as shares of the same time** | | | |
| Sending blobs | 0.06% | 0.05% | 0.08% |
| Disk: fsync of blobs | 0.02% | 0.02% | 0.03% |
| Disk: metadata commits | 0.14% | 0.57% | 1.15% |
| The daemon's CPU time | 0.98% | 1.24% | 1.55% |

Percentiles use the nearest rank, so 90% of 5 runs is the last one.

**Not measured:** real machines, networks and separate disks; the full grid and length; nights with faults or uneven speeds; the division of an exchange
into sending and waiting; disk time outside fsyncs and commits; single HTTP requests of a submission; fetching and delivery; the host's peak load; the variation at 256 and 512 nodes.
All work was done by gangs at W = 1.000, so this night says nothing about Parareal's iterations.

## Why the last ones were last

No node was configured to be slower, no fault was injected or reported, and all runs had equal work. On 512 nodes the last run ended 0.7 s after the median one,
which is less than half a task. Its critical path was 99.2% solves, exchanges included, 0.7% queueing and 0.1% transfers, so it hardly waited for other runs.
It had fewer nodes towards the end: its gang averaged 20, 12, 12 and 11 nodes in the four quarters of the samples, where an equal share is 12.8. The next two longest runs also
began with more, 20 and 16, and ended with 12. A late submission does not explain it, since it lasted 113.8 s from its own. The last nodes were not examined one by one.

The 14.2 s above the limit are therefore not a tail. By the slot time of the whole night, they are 5.8 s of exchanges, 4.4 s idle, 2.6 s of members between tasks,
0.7 s of abandoned work and 0.6 s of task overhead. The night is within twice its limit, and no speed work followed.

Submission grows fastest: 8 times the runs on 8 times the nodes took 24 times as long, and the last node began after 10 s. The median `status` took 8 times as long, and metadata
commits 8 times the share. Whether the product or the shared host and disk cause this was not measured, nor was 0.5.0 at this size.

## The cost of the fixes since 0.5.0

The night of 64 nodes (`--runs 5`) ran three times with each version, alternately, beginning with 0.5.0. `--build-directory` selected the programs.

| Version | Makespans, s | Median, s | `submit`, s |
|---|---|---|---|
| 0.5.0 (40eb9a69) | 109.75, 106.47, 106.68 | 106.68 | 0.43, 0.55, 0.56 |
| 0f16454b | 106.64, 106.41, 105.60 | 106.41 | 0.55, 0.45, 0.31 |

No cost is measurable: the medians differ by 0.3 s, and the nights of 0.5.0 by 3.3 s. In all six, the 5 runs completed and passed their checks, no node was blamed,
no run stalled and no gang failed. The trajectories' digests were the same in all six. Sleeping steps on a host that is 5% busy would hide a cost in CPU time;
the first night of 0f16454b used 0.98% of a core per daemon, and those of 0.5.0 0.89 to 0.99%.
