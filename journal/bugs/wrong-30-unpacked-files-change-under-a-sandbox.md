# wrong-30: unpacked files changed under a sandbox

**Found by.** An independent test that overwrote files in the nodes' bundle caches while they solved. Of 160 runs, one completed with a bound of 0 and an
error of 0.63, and one failed with `error_bound_contradicted`.

**Cause.** A layer was verified before its use, but only an unisolated model's files were checked before a result was released. A read-only mount stops the
model's own writes, and not those from outside. Deleting `~/.cache` under a local cluster was enough, if the model skips a missing file.

**Fix.** Both isolation levels check the files before each result. In a sandbox, a change is `kDataLoss`, a fault of the node: it unpacks the layer again,
and the run completes. The cache stores the signature of each verified layer, so that a new worker need not hash a whole environment.

**Cost.** One `lstat` per file for each task and host start, of which a Python bundle has about 3,500. `parareal run --nodes 3` with 32 trivial slices took
6.4, 6.6 and 9.1 s instead of 4.7, 4.6 and 4.7 s in Python, and 2.8, 2.2 and 1.4 s instead of 1.4, 1.4 and 1.3 s in C, alternately on a busy host.

**Not tried.** inotify would make the check independent of the file count, but allows a user 128 instances by default.

**Tests.** `tests/models/test_cache_damage.py`.
