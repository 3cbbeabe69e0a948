# hang-31: a node that cannot create files stalls every run

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** One of four nodes had no free inodes, or no write permission for `blobs/`. It stayed healthy and kept its slices, each of
which waited about 60 s for the stall timeout.

**Cause.** The free space came from `statvfs` alone.

**Fix.** Each measurement also creates an unnamed file. While that is refused, the node reports no free space, and gets no work.

**Cost.** One `open` per second. A file system without `O_TMPFILE` reveals only missing permissions, and a block quota is not detected.

**Test.** `test_node_without_free_inodes_gets_no_work_until_it_has_some`.
