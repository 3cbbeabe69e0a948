# Slices on compute nodes

**Problem.** A run's placement was fixed at submission. After a growth from 5 to 64 nodes, the first five owned every slice. Copies went to
a slice's owners, so switching the fleet off lost them, and SIGTERM was a crash.

All nights here are simulated, with a heartbeat of 1 s and one seed unless stated, and give makespan / live floor. The small night is
`parareal-simulate night --nodes 64 --runs 5 --steps 50000 --slices 128 --heartbeat-s 1`: a quarter of the full length.

## Ownership

| Option | Verdict |
|---|---|
| Change the placement in the record | Not built. Each join would need a record majority for every run. |
| A cycle over the live nodes | Not built. It balances exactly, but one join moves nearly every slice. |
| Rendezvous hashing, weighted by slots | Chosen. A join moves only the slices that the node gains. Links are random, and loads are uneven until solves are stolen. |
| All slices to compute nodes once there is one | Not built. One small machine would own the slices of 50 storage nodes, so the share is twice that of the slots. |

The wrong guess was that uneven ownership would slow unsplit runs:

| Small night | No roles | 5 storage nodes | Half replaced | And a third lost at 900 s |
|---|---|---|---|---|
| `--mixed` | 1.179 | 1.181 | 1.204 | 1.228 |
| `--mixed` at full length, with the loss at 3,600 s | 1.157 | 1.158 | 1.164 | 1.174 |
| `--no-splitting` | 1.514 | 1.504 | 1.594 | 1.737 |
| One unsplit latency run | 3.616 | 3.622 | | |

Roles double the transfers, from 1,524 to 3,116, since a copy no longer comes with the chain's own transfer.

## Saturated storage nodes

With 3 storage nodes and links of 40 Mbit/s, the mixed night collapsed. A copy that waited behind others timed out, so its slice asked further nodes.

| Change | Night | Transfers |
|---|---|---|
| None | 2.80 | 6,684 |
| A queue on the storage node that answers "in progress", and a window of slices | 2.72 | 7,150 |
| Also one source for each copy | 1.26 | 3,231 |
| No roles | 1.25 | 1,614 |

The queue alone gained nothing: the fetch had a second loop, which asked another source every 6 s. One source without the queue was not measured.
The simulator's states are small and its links scaled, so only the limits in counts were exercised, and not those in bytes.

## Handover

The leaving flag makes the node ineligible, which reuses what a drain does. Three things were missing: a leader's finished parts, which its `Resignation`
now names; blobs that the new owner would fetch only after the exit; and a deadline for tasks.

A new owner once started a finished solve again, because its predecessor's push came 0.06 s before the former owner's results. Waiting unless the push had
`is_first_recipient` failed, since a predecessor that has itself just moved sets that flag. It now waits until 1 s after the latest change of any member.

Tiles are not gathered in the middle of a part. A member whose part outlasts the notice costs that part, and a slice with means is one part.

## Open: storage nodes in large gangs

With `--nodes 100 --slots 1,2,4,9 --speed-spread 3 --step-cost-us 2160000`, gangs have about 80 slots, and the floor is 23 minutes.

| Mixed night | Seed 0 | Seed 1 | Seed 2 |
|---|---|---|---|
| No roles | 1.286 | 1.264 | 1.272 |
| 5 storage nodes with slots | 1.335 | 1.294 | 1.352 |
| The same, with transfers free of CPU time | | | 1.284 |
| The same, with links of 10 Gbit/s | | | 1.281 |
| 5 storage nodes without slots | 1.286 | 1.281 | 1.263 |
| With slots, half replaced | 1.393 | | |
| And a third lost at 900 s | 1.514 | | |
| Without slots, half replaced | 1.373 | | |
| And a third lost at 900 s | 1.448 | | |

That misses the target of 2%. A storage node's transfers apparently delay its tiles, and with them whole gangs. Leaving such slots out automatically
needs the ledger to know which runs have no other node, and was not built. Give storage nodes 0 slots beside a large fleet.

Two more leads were not tried. Members that die together count as separate failures of a gang, three of which make it decline a slice. And a checkpoint's blobs need no copy
once the next slice is recorded, which would spare the storage nodes up to 3 of an unsplit night's 5 states per slice.
