# What limits a cluster with 100,000 stored runs?

**Problem.** The targets were extrapolated from 5,300 runs: 1.2 GiB per daemon, and 12 minutes for a replaced disk. [performance.md](../docs/performance.md#100000-stored-runs) has the measured figures.

## Getting the runs

A real fill cost 0.35 s of CPU time per run, or ten CPU hours in all, so it was stopped at 1,600 runs. `clone_runs` multiplies their rows and blob files by 63 in two minutes. This omits
whatever a daemon accumulates while it solves 100,000 runs. All data was on tmpfs. A disk adds an fsync to each copy and commit, and a cold `stat` of each blob to a start.
The figures came from a script with the steps of `benchmarks/stored_runs`, which itself has run only with 1,600 stored runs.

## Memory

At 4c503835, a daemon had 1,168 MiB after its start, with a peak of 2,255 MiB that the extrapolation had missed, and answered after 38 s. It now has 527, 852 MiB and 26 s.
These changes were measured together; the sizes are computed from the layouts.

| Change | Bytes per blob, before and after |
|---|---|
| `BlobStore` keeps a size and a checksum for a blob without a handle | 270, 96 |
| `BlobTable` has inline digests, a flat map of pins per run, and a counter in place of a second set of unconfirmed pins | 570, 190 |
| A start packs the pin rows of each run, and parses one message at a time | 470, 50, at the peak |

Loading pins with their record was rejected: the deletion of a blob would depend on a read.

## Catch-up

A restart changes the boot ID, so each copy is verified and each slice's row rewritten on five holders: 108 copy requests per run. A replaced disk needs one change of the register and 11 blobs per run.
Both are bound by the event loops, at 90% of a core. Their profile is flat, and `malloc` is a quarter of it.

| Change | Gain |
|---|---|
| Reused SQLite statements; a reply advances only its own repair; an ended run's copies share one update per tick | Together, with 4,800 runs: a restart from about 55 to 27 s, and a replacement from 30 to 18 s |
| In a long queue, a loaded record goes first | With 100,800 runs, from 110 to 320 runs/s in the first 20 s of a restart, though the host's load also fell from 44 to 30 |
| The catalog's buckets split as it grows | One difference transfers 25 summaries, not 780. Not timed. |

The second only shows with more records than the cache holds. Each holder went through its own queue, and each of its calls loaded the record on four others and queued it there again.

**The 10 minutes are missed.** The replacement ran at 130 to 165 runs/s on a saturated host, and 4,800 runs on reserved cores at about 270. The busiest daemon used 645 s of CPU time in all its threads.
After its 710 s, each other node had 1,000 to 1,500 records in its retry queue, which admits 16 per second. Why is unknown, and the cluster was stopped before the last queue was empty.
The next steps are one copy request for an output and the equal start state of the next slice, arena allocation of messages, and a retry rate that grows while retries succeed.

## Requests

The slow tail at the peak came from the forecast's cache: every 10 s, one request awaited a listing of 300 records. With over 64 runs, that now starts in the background after 6 s.
On reserved cores, the 99th percentiles went from 0.14 to 0.19 s to 0.07 to 0.16 s, and the worst with a failed node from 1.24 to 0.21 s, in one night each and with other seeds.
A request to a node that has had none for 10 s still waits, and a list can wait 1 s for a node that has just paused. After a restart of all nodes, the first read of each record waits a tick for its holders' catch-up.

A list now scans compact rows, and no longer every pinning run. `/metrics/cluster` reads 2,000 ended records per scrape, and remembers the degraded ones. Totals from the first holders would
be exact, but need bookkeeping for unloaded records. A drain's poll, the deletion of a lost data set, and a list without `limit` or `brief` still read every record (hang-96).
Answering a drain from the incremental check alone would fix the first, but changes a safety argument, and was not tried. hang-29 and promise-44 were not measured again.

## Runs per second

With 800 runs of 1 ms on 8 cores, the rate went from 24 to 29 per second, once each. Each worker's exit read all of `/dev/shm`, which had 8,500 entries: 22 to 29% of a daemon's CPU time, on the thread that transfers blobs.
Exits now share one pass. What remains is flat: a run starts five workers and two gangs, with their TLS handshakes, and sends 720 messages. `splitting = false` was no faster.
A large gain needs a run that short to be solved and saved as one task, which was not built.
