# A recovery with a nearly full TMPDIR dropped acknowledged runs

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** After the nodes were killed, `cluster recover` called every disk intact, reported no lost run and exited with 0. Complete runs were then unknown.

**Cause.** It reads a copy of the metadata. On a full ext4 or XFS, `std::filesystem::copy_file` of libstdc++ 12 can return success for a short copy, and SQLite takes a truncated
write-ahead log for an earlier, intact state. The recovery then wrote that state back.

**Fix.** `copy_whole_file` checks every write and the `close`. It replaces all four calls: the metadata's copy and backup, the blobs of `--merge`, the staging of a command model's files, and the credentials of `cluster init`.

**What failed.** A limit on the file size, and a tmpfs, both give an explicit error, so the test needs an ext4 image.

**Test.** `test_short_copy_of_the_metadata_loses_no_run`.
