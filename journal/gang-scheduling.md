# Who runs a gang, and how large is it?

## Problem

A night ended with its longest chain, which ran on one core: 31.8 h for the
[mixed night](realistic-nights.md), at 30% utilization. Splitting a solve helps only if the slots are
found without a coordinator, and if a 16 MB state does not travel between every two slices.

## Designs

| Question | Chosen | Rejected, without building it |
|---|---|---|
| Who drives a gang? | One leader per run, which memoizes results by input digest. Owners poll it, so slices, logs and saves are unchanged. | Each slice's owner: a scatter and a recruitment per slice. Moving the slices to the gang: placement would depend on load. |
| When is a result logged? | When the owner has its bytes. The gang works ahead, so this delays nothing. | On its digest: a lost leader would leave logged states that must be regenerated one by one. |
| Recruitment | Any subset runs, and more members join between slices. | All or nothing: a gang of 13 would idle while 211 s solves end, and need an order against deadlock. |
| Finding free slots | Demands list their members' name hashes. | Random probes: at 98% occupancy, each costs a handshake and 50 find one slot. |
| Priority | The lower gang shrinks when it hears the higher demand. | Eviction by each urgent solve, which would restart every gang many times. |
| Corrections in the gang | Not built. The [single sweep](scheme-choice.md) has none. | Two more states per slice through the leader's one core. |

A member's waits do not go to other solves. That would recover about 20% of a member's core at 135 ms per
step, but a solve that runs at a fifth of the speed holds up its run's frontier.

## Wrong guesses and faults

| Observation | Cause | Change | After |
|---|---|---|---|
| 7 of 500 simulator seeds never ended | The size followed the latest request, which alternated between two solvers, and each change restarted the task | Size by the running task; restarts back off | None of 1,000 stalled |
| A mixed night on 64 processes ended 28 s after its last gang, at 1.38 x the floor | Gangs took the slots of the last fine solves | Fine solves end one solve early, and gangs fill the gaps | With the next row |
| On 256 processes, frontiers lagged by up to 190 slices. Standard night 1.58 x the floor, uneven 1.83 | A stolen solve started again at age 0, so its thief preferred its own and stole more | It keeps its age; one queued stolen solve per node | 1.36, and 1.23 to 1.38, at a third more step cost |
| 128 processes on 8 cores refused submissions, with all CPU in TLS handshakes | Under load every peer seemed silent, and each search for a relay opened new connections | Three new relays per round and node | That night ran, at 1.36 x the floor |
| Without artificial cost, one-core machines kept gangs of 8 to 16: 76 s against 56 s serially | Traffic inflates the members' busy times, so the speed-up looked like 2 | Shrink until one size is efficient or 1 | 71 s; still slower |
| Busy time as the measure of a coarse task's size | The same inflation | Back to counted work | |
| On 512 machines, a gang stayed at 128 slots (3.3 s per slice) for 24 slices | 256 slots were judged by the two tasks that opened their links: 3.2 s, against 2.3 s later | More tasks before a large size is judged | Not measured again |
| There, growth from 509 to 511 slots restarted the gang twice, for about 12 s each | Links are opened again in each attempt | No restart for less than 4% | Not measured again |

Those hosts prefer the P-384 key exchange, whose handshakes are expensive. We left that choice to the host's
OpenSSL configuration.

## Sizes on real one-core machines

Fine solves of 391 steps at 540 ms on 200x200x50, which take 211 s on one slot:

| Slots | 16 | 63 | 128 | 255 | 384 | 511 |
|---|---|---|---|---|---|---|
| Seconds per slice | 15.7 | 5.3 | 3.3 | 2.3 | 2.2 | 1.96 |
| Busy share of the members | 0.90 | 0.72 | 0.57 | 0.54 | 0.35 | 0.46 |

A whole run at 511 slots would take 17 minutes. It took 23.2: the leader sampled other sizes, each restart
of several hundred members cost over 10 s, and near slice 252 another node took over during one. A one-core
leader of 511 members is saturated by leases and gathers.

At 135 ms per step in a night, 11 slots took 7.2 s per slice against an ideal 4.8. With transfers at a lower
CPU priority than members, 11 slots took 6.3 to 6.8 s, though in a night without Parareal runs.

## What is left

- Links that outlive an attempt, and leases and gathers through a tree.
- A memory of large sizes that does not expire, so that a long run stops exploring.
- On a fast network, sequential gangs end the night sooner than Parareal. The comparison on a slow network,
  where Parareal should win, has not been measured.
