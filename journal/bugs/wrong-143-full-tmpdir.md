# A full TMPDIR gave a complete run with truncated outputs or other bytes

**Found by** an independent test of command models, run by a model.

**Symptom.** gfortran ignores ENOSPC, so 9 of 12 outputs were cut at 1 MiB, and `verify` passed. A brief lack of space gave one NetCDF-4 file two layouts.

**Cause.** Nothing looked at the file system. Any failure to copy stored chunks selected the other method.

**Fix.** A launch fails as a fault of its node if the file system has almost no free blocks or inodes at a poll, every 5 ms, or at its end, or if a probe of 64 KiB then cannot be written, as under a quota.
Only a difference in a variable's chunk format selects the other method; any failed call is an error.

**Rejected.** Tracing the model's writes, which would slow it. So a file system that fills and is freed within one poll, or a user's quota that is freed before the launch ends, is not seen.

**Still open.** The kernel keeps no count of failed writes, so only a tracer sees one. It would stop the model at each write, and conflict with suspension and with the detection of stopped processes.
A model that leaves a file short on purpose gives the same files and exit code. A repeated launch would tell them apart, at twice the work. `tests/known_issues/test_briefly_full_tmpdir.py` shows the short form.

**Cost.** 200 calls of `statvfs` a second. A node with under 8 MiB and 1% free runs no launch.

**Test.** `test_launch_on_a_full_file_system_fails`, `CanonicalFileTest.ReportsAFailedWriteInsteadOfChoosingAnotherLayout`.
