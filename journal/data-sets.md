# Data sets

**Question.** How do years of forcing get into the cluster, and stay there for as long as runs need them?

At 906f353 the client held every record in memory, refused more than 67 days of currents, and each run stored its inputs on up to 16 holders.

## Storage

| Option | Verdict |
|---|---|
| Each run lists and pins its parts | Not built. 4,167 parts for 10,000 queued runs are 1.7 GB of registers and 125 million pins. |
| A gossiped table of data sets | Not built. It cannot order a deletion against a submission. |
| A record, with the parts on some of its holders | Not built. Beyond 16 storage nodes, overlapping data sets would share nothing. |
| A record, with the parts on all storage nodes by rendezvous hash | Chosen. Creation, tombstones, expiry, departures and recovery needed a few lines each. |

Two assumptions of the run record did not hold for a record that begins as ended: that version 2 of an ended record has its first
holders, and that an undecided creation has no outcome.

A reference is written twice. With only the first write, a deletion cannot tell an abandoned submission from a slow one. With only the second, a run that
is visible after its node's crash would be unprotected. 100 ensemble members on one data set were submitted in 3.2 s.

A job uses a data set's whole series. Cutting it to the run's dates would tighten the bounds, but a continuation could not inherit it.
Plain paths of up to 128 MiB stay whole arrays, so their digests and request IDs are unchanged.

## Memory and CPU time

Daily currents on 200x200x50, on 32 virtual Xeon cores that were busy with other work (load 9 to 41). One or two trials each.

| Version | Days | CPU s per day | Peak MiB |
|---|---|---|---|
| Whole arrays (8cbe612; `serial`, with a solve of 2 days) | 20 | 4.3 | 1,681 |
| Streamed, 6 records at a time | 20 | 3.9 | 1,103 |
| Vectorized solver, 3 records on 57 threads | 20 | 3.5 | 1,363 |
| With an mmap threshold of 4 MiB | 174 | 3.4 | 1,015 |
| 33 threads, and one record less of read-ahead | 174 | 3.4 | 728 |

**The target of 1 CPU second per day is missed.** 77% of the time was the adjustment's conjugate gradients, whose bits stored runs have.
A layout by diagonals vectorizes the triangular solves with the same bits: 63 ms per level became 39 ms (46 ms with SSE2). The estimate was 25 ms.
A third of the rest is the two dot products, which must add in the order of the cells. The eight arrays take 2.7 MB, more than the L2 cache; huge pages and a cheaper
convergence test together gained 0 to 15%. On two cores the conversion took 2.9 s per day, of which about 0.9 s is outside the solver.

Reaching the target needs a cheaper reader and another solver, such as multigrid. That changes the last bit of some velocities, so an import would no longer equal its files.
One level per vector lane keeps the bits, but its working set of 20 MB was estimated to be slower, and was not built.

## Not built

- A resumed import converts its files again. A cache from the digests of a record's components to its part would skip the adjustment.
- Surplus copies are not released, and a new storage node gets no parts of existing data sets.
- `plan` times no solver for plain paths of over 1 GiB, because the nodes lack the parts.
