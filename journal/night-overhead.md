# The reference night's task overhead

**Problem.** On 512 one-core machines, 906f353 lost 8.6% of its slot time to task overhead: the time by which finished tiles exceed
their price. Nobody had divided it into its parts, and no night had run on machines with several cores.

**Questions for real machines.** Processes on one host have no tunnels and no hypervisor of their own, and do not share a core with their daemon.

1. Which processes take that time on a one-core machine, and how many packets, bytes and wake-ups does a step cost? 26 machines hold two gangs of the
   night's size, which is the smallest cluster with runs side by side.
2. Do gangs stay within machines of 8 cores, and what does a night then lose? 8 such machines hold 5 runs.
3. Does one owner for a sequential run's slices shorten the waits? The simulator shows half the transfers and the same makespan, but its transfers do
   not compete with a tunnel. Both builds run alternately on the same 39 machines.
4. With the final code, what are makespan / floor on 512 one-core machines with compute nodes and replacements, and on 64 machines of 8 cores?
   See [the last section](#the-night-with-compute-nodes).

All machines below are AMD EPYC virtual machines whose traffic goes through tunnels on their own cores, and whose speeds vary. Nights are in `spin` mode
on 200x200x50 cells, with three storage nodes that also solve. The runs of the first three questions were sequential, so W is 1 and the bound 0. They were
timed only, and not compared with the serial solve.

## The parts

4bdbbca8, 6,250 steps in 16 slices, one trial each.

| Share of the slot time | 26 machines of one core, 2 runs | 8 machines of 8 cores, 5 runs |
|---|---|---|
| Makespan / floor | 1.204 | 1.100 |
| Task overhead | 6.3% | 2.3% |
| Waits in exchanges; between tasks | 8.8; 0.8% | 3.9; 1.4% |
| Abandoned work; idle | 0.5; 0.5% | 0.4; 1.0% |

`/proc` of six one-core compute nodes, over a minute of the night:

| Part of the overhead | Share of the core | Whose |
|---|---|---|
| The tunnel's two processes and the kernel's threads | 2.2 to 3.9% | The platform's, but mostly in proportion to our packets |
| Steal by the hypervisor | 1.2 to 2.2%, and 10.3% on one machine | The platform's |
| The daemon | 0.5 to 1.0%; 1.6 to 1.8% on a storage node | Ours |
| Halo packing, compression and encryption in the worker | Under 0.3% in two profiles | Ours |

| Per member and step, at 24 steps per second | Measured | Minimum (estimated) |
|---|---|---|
| Bytes sent, states included | 30 to 76 kB | About 50 kB: [a tile's compressed edges](moving-tiles.md#prices), and two copies of each state |
| Packets sent | 2.9 to 4.6 | About 1 at this MTU. The daemon's 20 messages per second and their acknowledgements make up to 1.7. |
| Times that the worker is scheduled | 4.5 to 5.7 | Under 1, if nothing preempted it |

**Roofline.** Steal and [an idle node with its tunnels](moving-tiles.md#prices) take 3 to 5%, and the halos' bytes 2%. A gang also goes at the pace of
whichever member is slow at the moment. Busy time over price was 1.045 to 1.177 on the 26 machines, and even the slowest member waited for 6% of its time.
About 1.10 is therefore the limit for sequential runs there, before the coarse solves, the start, the tail and lost machines.

## One owner for a run's slices

With compute nodes, a state went from the gang's leader to its slice's owner, and from there to the next owner and to two storage nodes: four transfers, where two
are needed. Each stalls a member of some gang for 0.1 to 0.4 s. If one gang solves all slices in sequence, rendezvous hashing now gives them all to one node,
which is also the first to ask for the gang, and so leads it.

| | Before | One owner |
|---|---|---|
| Transfers for 320 slices, simulated on 64 nodes | 1,345 | 714 |
| Makespan / floor there | 1.165 | 1.165 |
| Makespan of 3 runs of 8 slices on 39 machines, seeds 4201 to 4203, alternately | 166.7, 162.2, 158.7 s | 164.2, 160.6, 162.2 s |

We had expected 2%, and **measured no gain above the noise.** The transfers run at a low priority, mostly in the members' waits, and the leader now does the
sending that the owners had shared. The change stays because it halves the bytes that states put on the network. Parareal's slices keep their separate owners, since a fault may repeat only
two slices of a segment.

Not built: sending a state from the leader without its owner ever having the bytes. It would cover Parareal too, but the owner's log would then name blobs that only
a compute node's sweep keeps. Fewer heartbeat neighbours could save up to 1%, and would weaken the detection of mass failures.

## Submission

906f353 took 38 s to submit 40 jobs. There are two causes.

- A node validated a job in a worker with the nice value of a solve, 17. Beside a gang member, that gets 2% of the core, and the first runs fill the cluster while
  the later ones are still being submitted. Validation and sampling now keep the daemon's value. On the 39 machines, with all cores in gangs, three submissions
  took 10.5, 17.4 and 5.7 s before, and 1.4, 1.6 and 1.3 s after.
- The client creates each `ocean-heat` model before it submits any, so that a bad job refuses the whole batch. That takes 0.58 CPU seconds per job, half of it
  for the currents' Poisson solve and the solvers' estimates, on all of the client's cores. We left it.

## The night with compute nodes

The fourth question is answered only in part. At most 500 machines were available, and a first cluster of that size was left idle for half an hour, which cost about
580 core-hours. The night on 64 machines of 8 cores was therefore not run, and that on one-core machines had 269, at 2d5f7679.

It took 1,275 s: 1.188 times the floor of its 264 slots, or 1.210 with the five storage nodes' cores. [performance.md](../docs/performance.md#a-night-on-real-machines) has the
other figures. The recorded 1.28 of 906f353 is no like-for-like baseline: it had 512 machines that all solved, 40 runs, no replacements, and 14 of its runs used Parareal, against 5 of 21.
Submission took 5 s instead of 38 s, for half as many jobs and with a client of 4 cores. Task overhead fell from 8.6% to 5.9%, which may be the machines and not the code.
