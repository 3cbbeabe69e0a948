# hang-31: a node that cannot create files stalls every run

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** One of four nodes had no free inodes, or no write permission for `blobs/`. It stayed healthy and kept its slices, each of
which waited about 60 s for the stall timeout.

**Cause.** The free space came from `statvfs` alone.

**Fix.** Each measurement also creates an unnamed file. While that is refused, the node reports no free space, and gets no work.

A later independent test, run by a model, found the same stall on a node that could create files but not write a state. After a failed write or
fsync, each measurement now writes a file of that size, and the node reports no free space until that succeeds. `RLIMIT_FSIZE` is permanent but admits
smaller states, so it caps the reported space for 60 s after a failure.

**Cost.** One `open` per second, and one write of the failed size per second while the fault lasts.

**Tests.** `tests/test_data_directories.py`: no free inodes, a file size limit, and a quota that is simulated in `write` and `fsync`.
