# Threads do not start under a script's `ulimit -v`

**Found by** an independent test of the fixes, run by a model. It is a regression of hang-140's fix.

**Cause.** glibc gives each thread a stack of the stack limit's size, now 256 MiB.

**Open.** No fix has been tried.

**Test.** The expected failure is in `tests/known_issues/test_restart_file_limits.py`.
