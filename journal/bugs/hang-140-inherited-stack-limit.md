# A model inherited the stack limit of the shell or daemon

**Found by** an independent test of MITgcm, run by a model.

**Symptom.** After `ulimit -s unlimited`, a model with 64 MiB of automatic arrays passed `model check`, and died of signal 11 on every node.

**Cause.** Nothing set the limit of a model's process.

**Fix.** Every model starts with its stack at the hard limit, which is usually unlimited. Since that makes 2 MiB the default of threads, `OMP_STACKSIZE` and the threads of a plug-in default to 8 MiB.

**Rejected.** A large finite limit: each thread would reserve it, which fails on small nodes and under strict overcommit.

**Cost.** Another thread of a command or a Python model, without a size of its own, has 2 MiB instead of 8. Endless recursion takes the node's memory before it fails. A hard limit still applies.

**Test.** The first two tests in `tests/models/test_launch_limits.py`.
