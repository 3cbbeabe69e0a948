# A thread's stack still depends on inherited limits

**Found by** an independent test of the fixes, run by a model. It is a remaining form of hang-140.

**Cause.** `spawn_process` keeps an unlimited stack, with which glibc gives threads 2 MiB, and raises no limit under an address space limit.

**Fix.** No stack limit is inherited any more, and an address limit of at least 256 GiB has no effect; see [hang-140](hang-140-inherited-stack-limit.md). A job's `PARAREAL_STACK_MIB` applies under any address limit.

**Still open.** A process cannot exceed its hard stack limit. Under a smaller address limit, stacks of 256 MiB would keep threads from starting, as in [promise-600](promise-600-threads-exceed-an-address-limit.md):
32 of them fill 8 GiB. The number of a model's threads is unknown, so either size fails some job that the other runs. The inherited limit fails none that 0.5.0 ran.

**Tests.** `test_stack_does_not_depend_on_inherited_limits`, and the expected failure in `tests/known_issues/test_stack_limit.py`.
