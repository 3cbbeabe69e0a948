# A model inherited the stack limit of the shell or daemon

**Found by** an independent test of MITgcm, run by a model.

**Symptom.** After `ulimit -s unlimited`, a model with 64 MiB of automatic arrays passed `model check`, and died of signal 11 on every node.

**Cause.** Nothing set the limit of a model's process.

**Fix.** Every model starts with a stack limit of at least 256 MiB, unless the hard limit is lower, or its address space or data are limited.

**Rejected.** An unlimited stack: see promise-561. One fixed limit: it would break the models for which the daemons were given a larger one.

**Cost.** Each thread reserves 256 MiB of addresses, which count under strict overcommit.

**Still open.** A larger limit is inherited, so a model that needs more can still pass on the client alone.

**Test.** The first two tests in `tests/models/test_launch_limits.py`.
