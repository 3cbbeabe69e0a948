# A disk's corruption of an unpacked bundle reaches a result

**Found by** an independent test of the core, run by a model.

**Symptom.** One bit of a command model's table changed on a node's disk, and its page was evicted. The run completed with 26,000 for 20,000 and a bound of 0, and later runs used that layer too.

**Cause.** A layer was hashed once in a process's life. Later checks compared only inodes, sizes and times, which such a change keeps.

**Fix.** A check hashes the layer again once 50 times the duration of that has passed: 50 s for each GB, and 0.5 s for 1,000 files. So each solve that takes longer is followed by a hash, and a model layer of a few
files is hashed before nearly every result. A worker that finds damage removes the layer's signature, which makes its node hash and replace the layer.

**Cost.** At most 2% of a worker's time, if the hash is no more than ten times slower than 1 GB/s.

**Still open** for solves that are shorter than that period, until its end.

| Option | Why not |
|---|---|
| Hash at every check | Built and measured with `run --nodes 2`, twice each. 32 trivial Python slices took 7.7 and 9.2 s instead of 3.6 and 4.1 s. 8 trivial command slices with a file of 500 MB took 20 s instead of 4.0 and 5.3 s. It ends the bug, but was not kept: its effect on hedges, gangs and timeouts with layers of several GB is untested. |
| Hash once before a slice is saved, on each node that contributed to it | That would bound the cost, and is the fix to try. It needs a new step of the protocol, and was not built. |
| Hash only if the device has read since | Any blob or other program makes it read, and NFS, overlayfs and Btrfs have no such counter. |
| Hash only if the model has read from the disk | Another worker may have read the damaged page into the cache. |
| `syncfs` after unpacking, for the form of a failed write-back | It waits for all other writes to that file system, before each new model. It was not built. |

A file system with data checksums, such as Btrfs or ZFS, fails the read instead.

**Tests.** `BundleCacheTest.ReplacesLayerThatChangesWithoutItsSignature`, and `test_large_layer_is_hashed_before_each_result`, which is expected to fail.
