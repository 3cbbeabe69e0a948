# A thread's stack still depends on inherited limits

**Found by** an independent test of the fixes, run by a model. It is a remaining form of hang-140.

**Cause.** `spawn_process` keeps an unlimited stack, with which glibc gives threads 2 MiB, and raises no limit under an address space limit.

**Open.** No fix has been tried.

**Test.** The expected failure is in `tests/known_issues/test_restart_file_limits.py`.
