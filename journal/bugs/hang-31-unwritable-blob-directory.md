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

**Tests.** `tests/cluster/test_data_directories.py`: no free inodes, a file size limit, and a quota that is simulated in `write` and `fsync`.

## A file size limit below the diagnostics

An independent test, run by a model, set `RLIMIT_FSIZE` above four states but below a slice's diagnostics. The node did not count as full, and
kept its slices until the stall timeout: 17 s instead of 0.6 s, at a heartbeat of 250 ms. Reporting no space instead would also stop the smaller runs that need
this node. It now declines those slices, by the [fix](hang-35-input-does-not-fit.md#fix) of hang-35.
`test_slices_leave_node_that_cannot_store_their_diagnostics` tests it.

## A failing rename or directory fsync

**Found by** a reading of the code, by a model. With either call failing on one of three nodes, the test below failed after over 60 s.

**Cause.** A failed `rename` was not recorded, and the measurement made neither call, so the node kept reporting free space.

**Fix.** The failure is recorded, and the measurement after a failure also renames its file and syncs the directory.
**Cost.** These two calls per second while the fault lasts.

**Test.** `test_node_over_its_quota_gets_no_work_until_writes_succeed`, with `rename` and `directory_fsync`.

## Other error numbers

**Found by** an independent test of that fix, run by a model. A node whose renames failed with ESTALE or EUCLEAN kept reporting free space.

**Cause.** The measurement accepted only six error numbers as faults of the directory.

**Fix.** After a failed write, every error counts, except those that name a limit of the process or the kernel. The unnamed file keeps
a list, now with these two, since file systems without `O_TMPFILE` reject it in various ways. There is no added cost.

**Test.** The same test, with ESTALE in `rename` and EUCLEAN in `write`. Both timed out before.
