# A disk's corruption of an unpacked bundle reaches a result

**Found by** an independent test of the core, run by a model.

**Symptom.** One bit of a command model's table changed on a node's disk, and its page was evicted. The run completed with 26,000 for 20,000 and a bound of 0, and later runs used that layer too.

**Cause.** A layer was hashed once in a process's life. Later checks compared only inodes, sizes and times, which such a change keeps. A first fix hashed it periodically, which left short solves uncovered.

**Fix.** Nothing that a model computes counts until a pass over both layers, begun after the computation, has matched. That also covers a failed write-back, so layers need no fsync.

- The pass compares an XXH3 checksum, which the cache records when it checks the digests. Only a difference computes the digests, to name the file.
- No pass precedes a solve, or follows a task that has not called the model. Threads share one. `serial` and `fetch` make one before they publish their result, and the repetitions of a sample one only if they differ.
- A pass extends a node's solve, creation and validation timeouts. In a gang it is no part of the measured times, so no member appears slow, and the parts of a solve keep their length.
- A host that may have read damage is ended. A worker's other errors are replaced by the damage, which is a local failure, and the node replaces the layer.

**Cost.** A check of Python with NumPy (136 MB, 3,191 entries) takes 30 to 37 ms of CPU time instead of 7, and would take 123 with SHA-256. One of 930 MB in 28,588 entries takes 0.29 to 0.39 s
instead of 0.10, and would take 1.2. Unpacking has one more pass of SHA-256. A layer that exceeds the page cache is read from the disk after each solve.

These are the times from submission to completion, in seconds, measured alternately on 20 cores with a load average of 50 to 100:

| Run | Before | After |
|---|---|---|
| 32 trivial Python slices, 2 nodes | 5.4, 2.4, 2.1 | 3.0, 2.2, 3.1 |
| The same with the layer of 930 MB | 12.6, 7.1, 5.7 | 26.4, 16.8, 17.3 |
| The decay example, windowed, 16 slices | 6.3, 7.3, 11.4 | 8.5, 11.1, 9.6 |
| The reaction example in a gang on 4 nodes, with that layer | 44.7, 16.7, 23.5 | 26.8, 43.6, 26.0 |
| 8 trivial command slices with a file of 500 MB | 9.2, 13.1, 13.4 | 13.4, 15.8, 23.4 |

None of those runs after the fix had a hedge or a failed gang, since a task's deadline follows from durations that include the pass. With a layer of 3 GB, whose pass takes 0.3 s,
plain and windowed runs completed with `solve_timeout_s = 0.2`, and a gang with 0.4. An earlier trial with 930 MB had two hedges, whose cause was not traced.
In a build whose pass took 7 s, plain, windowed and gang runs completed without a timeout or a failed gang, and the windowed one had one hedge.

| Option | Why not |
|---|---|
| Hash only if the device has read since | After a failed write-back, ext4 can return zeros without a read. NFS and overlayfs have no such counter. |
| Hash only if the model has read from the disk | Another worker may have read the damaged page into the cache. |
| Hash once before a slice is saved | Other nodes' coarse solves also decide its bits, so it needs a new step of the protocol. |

As for blobs, the check assumes that a disk which has returned wrong bytes returns them again, and that the model reads through the page cache.

**Tests.** `BundleCacheTest.ReadsLargeLayerBeforeEachResult` and `test_change_that_keeps_a_file_s_times_reaches_no_result`.
