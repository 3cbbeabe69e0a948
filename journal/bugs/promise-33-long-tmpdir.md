# promise-33: a worker's TMPDIR is too long for a Unix socket

**Found by.** An independent test of the clients, run by a model.

**Symptom.** With a node's `TMPDIR` of 40 characters, a Python model's `multiprocessing.Manager()` fails with `EOFError`.

**Cause.** The worker's private directory added 43 characters, and `sun_path` holds 107.

**Partial fix.** Its name now adds 31, so a `TMPDIR` of 44 characters works, instead of 32. The prefix is unchanged, since a node removes its earlier
directories by it.

**Open.** Any private subdirectory lengthens the path, so a shorter name only moves the limit. A link in `/dev/shm` would be short, but
systemd can remove it at a logout, and solves would then share their scratch files (wrong-1). `/proc/PID/fd/N` is short too, but is not valid for a program in
another PID namespace, which works with a long `TMPDIR` today. Neither was tried.

**Tests.** `tests/models/test_model_temporary_directory.py`, and `tests/known_issues/test_model_sockets.py` for 45 characters.

**Ended** by bundles, [the host process and declared failures](../model-host.md), which replace the fixes and tests above.
