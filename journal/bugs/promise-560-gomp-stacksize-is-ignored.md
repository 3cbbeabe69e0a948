# A job's `GOMP_STACKSIZE` was ignored

**Found by** an independent review of the fix of hang-140, run by a model. It was never released.

**Symptom.** The OpenMP threads of a job that sets it overflowed their stacks.

**Cause.** That fix set `OMP_STACKSIZE`, which libgomp prefers.

**Fix.** That of promise-561 needs no variable.

**Cost.** None.

**Test.** `test_command_does_not_inherit_a_small_stack_limit`.
