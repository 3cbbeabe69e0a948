# promise-33: a worker's TMPDIR is too long for a Unix socket

**Found by.** An independent test of the clients, run by a model.

**Symptom.** With a node's `TMPDIR` of 40 characters, a Python model's `multiprocessing.Manager()` fails with `EOFError`.

**Cause.** The worker's private directory adds 43 characters, and `sun_path` holds 107.

**Open, and not attempted.** Any private subdirectory lengthens the path, so a shorter name only moves the limit. A link in `/dev/shm` would be short, but
systemd can remove it at a logout, and solves would then share their scratch files (wrong-1).

**Test.** `tests/known_issues/test_model_sockets.py`.
