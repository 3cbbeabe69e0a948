# A root node's model cannot write the files of its own processes

**Found by** an independent review of the fixes of jobs and models, run by a model.

**Symptom.** `pthread_setname_np` gave `EROFS`, and a model that checked the result aborted.

**Cause.** The fix of security-150 mounted all of `/proc` read-only.

**Fix.** Each entry of `/proc` that is no process gets a read-only mount of its own. `/proc/locks` is empty. If the node cannot list those entries, all of `/proc` is
read-only as before.

**Rejected.** Covering only `/proc/sys`: root also owns the modes of the other files, which all mounts of `/proc` share.

**Cost.** About 50 more mounts per sandbox as root. An entry that a kernel module adds later is not covered in a sandbox that already runs.

**Test.** `tests/models/test_root_sandbox.py`, which now requires a read-only mount of each entry instead of one of `/proc`.
