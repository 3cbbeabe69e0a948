# promise-485: evicted parts exceed `input_cache_mib`

**Found by** a model that forced the races of test-103. `test_task_reads_more_than_the_cache_holds` had found more bytes on a disk than its cache allows, and 50e54e8e made it wait until the files were gone.

**Symptom.** A compute node with `input_cache_mib = 16` read a data set of 178 MiB in 1.7 s, and had 114 MiB of its parts on disk. With 8 ms per step, the peak was 26 MiB.
The metric `input_cache_bytes` does not count these files. With 62 MiB of usable disk space, the node refused a part because its disk was full. That run still completed in 1.9 s, and verified.

**Cause.** `PartCache::evict_part` subtracts a part's size at once, but `BlobStore::remove` only unpublishes it. `BlobMaintainer` erases the file in its next interval of 1 s.
The excess is thus what the node fetches in that time.

**Fix.** Before the store writes a blob of 32 KiB to 32 MiB, it unlinks removed blobs of that total size, and counts their space as free. An eviction precedes the transfer that needs its space.

**Rejected.** Waking the maintainer's thread at an eviction. That passed the test, but an fsync or a busy host delays the thread while the fetches go on.

**Cost.** The unlink moves into the transfer while removed blobs exist. A file that a worker still reads stays until it has been read.

**Tests.** `BlobStoreTest.NewBlobsReplaceTheFilesOfRemovedOnesBeforeAnyCollection` and `test_files_of_parts_stay_within_the_input_cache`.
