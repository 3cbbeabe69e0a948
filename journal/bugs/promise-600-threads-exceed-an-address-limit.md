# Threads do not start under a script's `ulimit -v`

**Found by** an independent test of the fixes, run by a model. It is a regression of hang-140's fix.

**Cause.** glibc gives each thread a stack of the stack limit's size, now 256 MiB.

**Remedy.** The job sets `PARAREAL_STACK_MIB = "8"`, or the script sets `ulimit -s` too. The changelog has that upgrade step.

**Why the default stays open.** glibc derives the size of a thread's stack from the one limit L of the main stack: it is L, or 2 MiB if L is unlimited. No tunable sets it. The script lowers its address limit after
the service has chosen L, so L cannot depend on it.

| L | Fails |
|---|---|
| 8 MiB | The 64 MiB of automatic arrays of [hang-140](hang-140-inherited-stack-limit.md), which are common in Fortran |
| Unlimited | A thread that uses 3 MiB; see [promise-561](promise-561-threads-get-a-smaller-stack.md) |
| Any value above 8 MiB | A script whose `ulimit -v` has room for its threads only at 8 MiB each |

Three other ways were considered, and none was built:

| Way | Fails |
|---|---|
| A preloaded library sets the threads' size apart from L. | It does not reach a static program, or a script that sets `LD_PRELOAD` or clears its environment, whose threads would then have 2 MiB. |
| L is 8 MiB if the script's text has `ulimit -v`. | A script with that line and large automatic arrays, which runs today. A limit in another file, or from `prlimit`, is missed. |
| A launch that fails is repeated with 8 MiB. | An exit code does not show the cause, so every blow-up and every launch that a check expects to fail would run twice. |

**Test.** The expected failure is in `tests/known_issues/test_stack_limit.py`.
