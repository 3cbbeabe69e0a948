# promise-40: a failed NetCDF write kept its disk blocks

**Found by.** An independent test of the clients, run by a model.

**Symptom.** After one ENOSPC, `run` held the deleted temporary file open. Each retry took the space that the user had freed, so that no later result was written.

**Cause.** If `nc_close` cannot flush the metadata, the library keeps the file open. `OutputFile` only unlinked it. `--raw` closes each file and did not have the bug.

**Fix.** The destructor of an uncommitted `OutputFile` truncates the file before `nc_close`, which then has space for the metadata, and again after it.
HDF5 1.10 cannot close a file once a flush has failed, so the constructor first checks with `fallocate` that a header fits.

**Cost.** A NetCDF write needs 128 KiB of free space, even for a smaller result.

**Limits.** An attempt still leaks one descriptor and its buffers, but no blocks, if the disk fills during a flush of metadata. A staging directory
of `--raw` stays if it has become inaccessible during the write.

**Rejected.**

| Attempt | Reason |
|---|---|
| `nc_abort` instead of `nc_close` | It crashed with SIGSEGV after a failed flush. |
| Redirecting the library's descriptor to a memory file | The close still failed after a failed flush. HDF5 also identifies open files by their inode, which could then be reused. |

**Test.** `test_failed_write_releases_blocks_and_descriptors`.
