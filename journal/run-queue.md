# The queue, the list index and on-demand records

**Problem.** The 257th active run was refused. Each list read every record from a quorum, and each record stayed in memory on each holder.

## Who starts a run

| Option | Verdict |
|---|---|
| Keep the reserving node, and let it grant starts | It made a submission wait 3 s for a paused node, and its count failed in partitions anyway (promise-13). Deleted. |
| No register change: prompt only the first runs of the order | Status and compute nodes need to agree on "started", and the set would flap with each arrival. |
| A flag in the summary, cleared once; every storage node ranks its own catalog | Chosen. Different views can only start too many. |

The order needs the job's priority, deadline and owner on every node, so the summary got an index entry. The same entry serves lists. Summaries of earlier
formats have none: their records are read once by the listing node, which avoids a register change for each stored run at the upgrade.

A plain count would let stalled runs fill every position. The entry therefore has the job's requirements, and runs count against the nodes that can solve them.
Marking stalled runs in the register was rejected: all 10,000 runs of an absent CPU class would start, 32 at a time.
A run that is stalled for another cause, such as a lost input, still takes a position.

The placement is fixed at the submission, as for a continuation. A storage node that joins later only steals the solves of queued runs.
The owners' share counts started runs, not their slot time; the slot ledger evens that out among the started ones. Only four runs per slot was measured.

## What went wrong

- The first update of the order used a timer, which fires only at a tick. Positions and starts were up to 250 ms late. It now runs with the event, at a rate that falls with the queue's length.
- Asking the next holder after 0.5 s for a submission too changed a scripted creation test, so only reads do that. Late nodes are asked last in any case.
- With 7,000 queued runs, summing their reserved disk space for each submission was a quarter of the event loop's samples. The catalog now keeps the sum.
- The first hash of the storage nodes' state lacked their boot IDs, so an unloaded record missed a lost copy (seed 27).
- Shifted seeds exposed [hang-45](bugs/hang-45-probes-on-a-faulty-owner.md).

## On-demand records

A synchronous read would have been simpler, but the database has one exclusive connection, so the event loop would wait for fsyncs. Reads go through the
committer's thread, and messages wait for them. An unloaded record keeps its catch-up mark, or two dead nodes of five would make it unreadable.

| 5,100 to 5,300 runs, three nights | Before | After |
|---|---|---|
| Memory at the peak of the queue | 124 MiB | 61 and 63 MiB |
| Memory after the night | 300 MiB | 128 and 132 MiB |
| Peak after a restart | 378 MiB | 205 and 231 MiB |
| Until no record has work after that restart | 90 s | 29 and 62 s |
| A replaced disk | 18 s | 36 s, twice |

Most of the peak after a restart was a burst: with one unloading pass per second, 3,035 records were loaded at once. A pass after every 128 loads lowered
the peak of 4,000 runs from 198 to 151 MiB.

The host's load varied between 20 and 100, so the times are rough. A replaced disk probably became slower because each fetch and each sync now loads a record on the other holders, 8 at a time.

**The targets for 100,000 runs are probably missed** ([figures](../docs/performance.md#a-night-of-small-runs)). A node had 72,692 blobs for 5,104 runs, and each costs an estimated 750 bytes in
`BlobStore` and `BlobTable`, whose maps have strings as keys. Fixed-size digests and pins that are loaded with their record are the next steps. A replaced disk needs more than 8 records in progress.
`/metrics/cluster`, a drain, the deletion of a data set and a list without `limit` or `brief` still read every record. The catalog has 128 buckets, so one difference transfers 780 summaries.

## Not reproduced

A stream of tiny runs was reported to stall some of them. 1,200 tiny runs from 12 clients on five slots took at most 2.4 s each. Parareal runs of 1,000 steps took up to 17 s,
with their tasks queued behind each other, while the host's load of 98 starved the workers. That case needs an idle host.
