# What limits one run without artificial cost, and a gang's cost per step?

**Problem.** On 8 cores of a Zen 5 host, one run of 200x200x50 was 1.5 to 2.3 times faster than `serial`. The target was 4, and the
goal 6. Tiles took 1.6 times the serial kernel's time, and members spent 32 to 42% of theirs in exchanges.

All times here are from 8 cores of an Emerald Rapids virtual machine whose other 24 were busy. Its serial solve is half as fast as that
host's, so its speed-ups are higher without any change. Nothing was timed on Zen 5.

## Result

`benchmarks/native_speed --runs 1 --steps 12500 --slices 32`, in seconds, with the model seeds 71, 72 and 73. The versions alternated.
`serial` took 56.3, 50.8 and 52.6 s. Each last state equalled the serial one, or was within 6.0e-5 of it, under bounds of 1.2e-4 to 4.3e-4.

| Nodes x slots, method | 906f353 | 27fb6184 | With `shared_memory_links` |
|---|---|---|---|
| 8 x 1, sequential | 16.0, 15.4, 14.5 | 13.4, 16.4, 13.7 | 12.0, 13.5, 11.1 |
| 8 x 1, single sweep (the default) | 18.5, 19.1, 17.9 | 19.7, 18.1, 16.1 | 17.0, 16.4, 16.7 |
| 2 x 4, sequential | 14.9, 12.4, 12.7 | 13.7, 12.0, 13.0 | |

**The default misses the target,** at 2.8 to 3.3. Only shared memory gains more than the noise: 11 to 19% of a sequential run.

## Where the time goes

| Of 8 cores during a sequential run at 4c503835, by `perf`, with about 2 s of idle start | 2 x 4 | 8 x 1 |
|---|---|---|
| Fine kernel | 50% | 43% |
| Idle; spinning, roughly | 22%; 9% | 19%; 9% |
| Packing; copies | 2.4%; 2.3% | 2.4%; 1.6% |
| Workers' AES-GCM; compression | 1.3%; 2.0% | 3.3%; 4.8% |

- **The factor of 1.6 did not appear here.** The members were busy for 52 to 57 s, of which redundant cells took 4 to 5, against about 48 s for one slot.
  A grid that fits in L2 takes a quarter less time per cell than the full one, which offsets the redundant cells. On Zen 5 it remains unexplained.
- **The waits are the loss.** A calm cycle of 4 steps took about 2.5 ms, of which the mean member computed for 1.75. The same tile took 1.6 to 2.4 ms of CPU
  time in consecutive cycles, and a gang follows its slowest member. TLS links add about 0.5 ms, which the balancer does not see.
- **Saves stall all members.** The daemons and the driver need about 190 ms of CPU time per slice, on the members' cores. Without daemons, `gang_benchmark`
  takes 240 ms per slice on one node, 285 on two and 315 on eight; a cluster of two nodes takes 330.
- **The single sweep is bound by its chain.** A coarse solve took 225 ms on 8 members, and 175 to 280 ms on 2 to 4. Coarse solvers always use moving
  tiles, whose partial vectors only costly cells can afford. Deep halos for cheap cells are the next thing to try.

**Roofline.** All work on 2 x 4 adds up to about 245 ms per core and slice. With a start of 1.1 s and no wait, that allows 5.4.
The goal of 6 needs cheaper packing and saves too.

## Attempts

Milliseconds per slice on 2 x 4, one run each. Other processes disturbed some of them, so they only show that no setting gains much.

| Setting | ms |
|---|---|
| Unchanged | 281 |
| No spin; a spin of 20 ms without back-off | 318; 304 |
| Members pinned to cores; also without spin; also with a time slice of 0.1 ms | 327; 369; 333 |
| Depth 8 with overlap; also pinned | 316; 361 |
| No balancing | 313 |
| 7 members, which leaves a core for the saves | 357 |
| No compression | 382 |

**Wrong guess:** that a free core would end the waits. Seven members waited as long as eight.

## Shared memory between nodes

`parareal run` starts one node per core, so all its halos were compressed and encrypted. With `shared_memory_links`, the daemons connect their
members through an abstract Unix socket, and those use the rings that already served a single node.

| Rejected, without being built | Why |
|---|---|
| A socket file beside the key | A killed node leaves it in the cluster's directory, which users copy. |
| On by default | Containers on the host's network may share a user ID without sharing the key. |

`cluster up` does not set the key yet. Nearly all tests of real processes use that command, and they have not run with it. It would also take the
network's cost out of local nights.

## Cuts between nodes

The bisection now cuts a group at a boundary between two nodes wherever that divides its members by at most 1:4. These are the column edges that cross the
network on the basin of `tile_layout_test.cpp`. The gain in time was not measured.

| Members per node | 8, 5 | 3, 8 | 2, 8, 3 | 8, 1, 4 | 4 x 8 | 5, 7 x 8, 3 |
|---|---|---|---|---|---|---|
| Before | 224 | 198 | 388 | 345 | 608 | 1,150 |
| After | 200 | 200 | 400 | 294 | 400 | 851 |

A gang of 13 gains little, because members with close indexes already had close tiles.

## A member of the reference night

`gang_benchmark node_count=13 step_cost_us=540000 slice_count=3` under `strace -f -c`, in a network namespace of its own. Totals include the start and the gathers.

| Per member and step of 42 ms | Measured | Minimum |
|---|---|---|
| Bytes | 51 kB | About 46: [61 kB](moving-tiles.md#prices), compressed to 75% |
| Packets of up to 64 kB, with acknowledgements | 2.4 | About 1.5 |
| Calls of `sendto`; of `read`; of `poll` | 0.9; 1.7; 0.08 | 0.4 for each of the first two |

On 26 real one-core machines, a member sent 50 kB and 3.8 packets per step, of which 1.5 were heartbeats and their acknowledgements. The halos are thus near
their minimum, and nothing was cut. Halving their bytes would gain under 1% at the measured prices.

## A more eager balancer (not landed)

On those machines, the members of one gang were busy for 275 to 286 s, so the balancer leaves up to 2%. A synthetic loop had 13 members, speeds with
a deviation of 2%, a slow drift, and bursts on two members per solve. It gives the largest true load over 32 solves and 12 seeds.

| Change | Constant members | A resize every 3 solves | Only 10% noise |
|---|---|---|---|
| None | 1.024 | 1.019 | 1.120 |
| The search stops at 1.003 instead of 1.01 | 1.023 | 1.018 | 1.114 |
| Only a threshold of 0.3% instead of 1% | 1.021 | 1.019 | 1.112 |
| Both | 1.019 | 1.017 | 1.107 |
| Both, and a candidate is judged on mean loads (4b5e44df) | 1.018 | 1.017 | 1.095 |
| That, with half the discount for noise | 1.017 | 1.016 | 1.078 |

The draft gains at most 0.7% without heavy noise, and has run neither the balancer's tests nor the simulator. The last column shows a larger flaw: equal
members with noisy times end up about 10% out of balance, probably because a layout is fitted to its first solve. Short solves on a shared host have such noise.
