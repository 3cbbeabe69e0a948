# Large states

**Question.** How do arrays of 1 GiB and restart directories of 4 GiB get the guarantees of a saved slice, in bounded memory?

## One blob, not a tree

The first plan made a large state a manifest over chunks of 16 MiB. We kept one blob, and stream it.

| | Tree of chunk blobs | One streamed blob |
|---|---|---|
| Protocol | Pins, durability, fetches, repair, drains, thinning and recovery all recurse, and the protocol reads no blob, so each message would list 256 chunks | Unchanged |
| "Saved" | Holds only if all chunks stay on the same two nodes | As before |
| `sha256` of the whole file | A second digest, hashed in addition | The blob's name |
| Resumption | By chunk, also after the receiver restarts | By offset, while the receiver lives |
| Damage | One chunk is fetched again | The whole state is |
| Hashing | Parallel, but the whole-file digest is serial anyway | Serial |

The store and the transport already worked in chunks of 256 KiB, so the limit of 128 MiB protected only timeouts, shared threads and the few
places that read a whole blob. Unchanged files of a restart directory would be shared by a tree; restarts have few.

## What the limit had protected

| Found by reading | With gigabytes | Rule now |
|---|---|---|
| A fetch asked the next source every 6 s | Every holder sends the whole state | No request while the transfer makes progress, and the receiver declines a second sender |
| A copy request timed out after 3 s, and three timeouts chose another node | Copies to more and more nodes share one link. A drain's check or a submission could never succeed. | The callee answers "in progress" |
| One thread fsynced and scrubbed, and one verified and transferred | Other runs' small states wait, and after 30 s the disk counts as hung | Own threads; write-back in parts that the watchdog counts |
| A download verified the unsent rest on the event loop | The status page's surface layer would stop the heartbeats | A checksum for each chunk, from one pass on another thread |
| Spare files had the state's size | 4 GiB of page cache | None above 128 MiB |
| Validation stored the initial state, and the submission copied it to three holders | 9.5 s for 1 GiB on loopback | Not above 128 MiB: 0.1 s |

Concurrent senders first had an exclusive lease on the partial file. Two clients that upload the same state would have taken it from each other.
Skipping the bytes that the file has needs no lease. The price: one sender's damaged bytes fail the others' transfer too, once.

With links of 2 MiB/s, states of 40 MiB and a heartbeat of 250 ms, so that a transfer took 80 intervals, a run, a continuation and a drain sent no blob twice. That trial
also showed that a stall timeout derived from an assumed rate is a guess: slices were declined while their copies advanced. A copy in progress now counts as progress.

## Worker memory

| Task | Before, in states | Where | Now |
|---|---|---|---|
| A plug-in's solve | 3.1 | The mapped input, the worker's vector and the shared buffer | 1.02 |
| A growth probe | 8.1 | Four directions, four references and a zero vector for the norm | 2 |
| Any task of a continuation | 1 more | The instance kept the initial state | It is read when needed |

Solving in the shared buffer itself would save the two moves, but the model's process could then change the state between its check and its digest.
Writing a probe's references to disk would keep its steps unchanged, for five states of scratch space. Solving three steps again four times is cheaper.
Those steps are not counted in the work, because stored runs of 32 to 128 MiB have logged the old count.

`ocean-heat` at 1 GiB took 4.1 states in all, so placement assumes three of its own and two more. For other models the job declares it: a measurement at
validation sees only `create`, and would make equal jobs differ.

Memory could have been a second dimension of the slot ledger. A solve instead takes more slots on a node whose memory is the limit, which stealing and queue delays
already understand. That alone misses suspended tasks, so the node also sums the memory of all started ones. The forecast knows neither.

## Overlap

The slices of an unsplit sequential run went to their owners in turn, so each solve waited for a whole transfer: three slices took 62 s with transfers of 20 s.
A run with a large state is now resident like a command model's, and its transfers follow the solves instead of separating them.

## Not done

- A gang cannot solve a state above 128 MiB: its coordinator holds several whole states, and a tile is one frame.
- A partial file does not survive its node's restart. That needs the hash's state on disk, or a pass over the file.
- Delivery of means holds several copies of the region, which may have 128 MiB.
