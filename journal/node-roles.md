# Node roles

## Problem

Every node voted and stored forever. Switching 59 of 64 nodes off destroyed 3 of 16 complete runs, 40 replacements among 48 nodes made every
submission fail, and the roster ignored names after the 8,192nd. [roles.md](../docs/internals/roles.md) describes the result.

## Options

Only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| How do quorums ignore compute nodes? | A filter at each of about 30 sites; the next site would forget it. | `get_roster` keeps its name and returns only storage nodes. Code that wants slots must ask for `get_nodes`, so an omission costs speed and not data. |
| How is a node forgotten? | Lasting tombstones grow. An expiry time needs wall clocks. Tombstones in the table's hash make each newcomer pull for a minute. | Suspected entries are outside the hash, and are never adopted. |
| Who watches compute nodes? | The storage nodes: over 300 connections each, and no detection while they are down. | The common ring. The storage nodes have a second one, which their handover and listing need. |
| What does a compute node store? | Slice logs and an identity, with rules for old, cloned and recovered disks. | Nothing but blobs. A restart loses what a preemption loses anyway. |
| What does it know of ended runs? | The whole catalog, which each of 1,000 nodes would pull every night. | Nothing: an unknown and unused run counts as ended. Use triggers a lookup. |
| How does it serve clients? | An HTTP proxy; a storage node's API may be on loopback. | One message that wraps any request. |

Neighbour offsets are coprime to the ring's size, so one join replaced most links of all nodes. With compute nodes, the offsets come from the size rounded down to a power of two.

## What failed

- A proxied change of modes is not repeated, and first had the 600 s timeout of a large submission. A lost one left 3 of the first 200 seeds with an unanswered request. It now has 25 s.
- Seeds 1,000 to 1,999 then had one failure, among storage nodes alone: 12 of 14 were fenced while a run was being created, and their removal never ended.

## Thirty nights

`benchmarks/night --night mixed --nodes 25 --runs 3 --storage-nodes 5 --storage-slots 0 --slots 1,2 --grid 24x24x6 --steps 4000 --slices 32
--step-cost-us 10000 --heartbeat-interval-ms 200 --nights 30`, once, with `sleep` cost on a busy 32-core host. Each night had 20 new compute nodes, which were then
killed, and each third lacked a storage node. All 90 runs matched the serial solve, with error and bound 0. At this size the scheme chose no
iteration that leaves an error, so these nights say nothing of Parareal.

| After each night, per storage node | 26 nights | Nights 21, 24, 27 and 30 |
|---|---|---|
| Members | 5 | 5 |
| Messages/s | 19.9 to 22.2 | 121 to 154 |
| CPU | 0.5% to 1.2% | 2.5% to 2.9% |

Those four samples follow the restart of the absent storage node, and the next night's are normal again. The likely cause, not traced, is that its catch-up, which is linear in
the stored runs, outlasts the wait for the compute nodes' expiry from about 60 runs on. Nights took 5.2 to 10.6 s for a floor of 4 s.

## Limits

- A compute node needs a live seed at each start, since it remembers no member.
- A response over 16 MiB, such as a very long list, is not proxied.
- A stale rumor that arrives more than a minute late lists a dead node again, until it is suspected and expires once more.
