# A model inherited the stack limit of the shell or daemon

**Found by** an independent test of MITgcm, run by a model.

**Symptom.** After `ulimit -s unlimited`, a model with 64 MiB of automatic arrays passed `model check`, and died of signal 11 on every node.

**Cause.** Nothing set the limit of a model's process.

**Fix.** `choose_stack_size_bytes` gives every model 256 MiB, or the value of `PARAREAL_STACK_MIB`. The first fix only raised a smaller limit, so a model that needed more could still pass on the client alone.
Now it fails there too, and the error of a SIGSEGV names the variable.

**Rejected.** An unlimited stack: see promise-561.

**Cost.** Each thread reserves 256 MiB of addresses, which count under strict overcommit. A model that needs more, and got it from the daemons' limit in 0.5.0, needs the variable. A stored run cannot be given one,
so the variable also applies from a node's environment.

**Test.** The tests of the stack in `tests/models/test_launch_limits.py`.
