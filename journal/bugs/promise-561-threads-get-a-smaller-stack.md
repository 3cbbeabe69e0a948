# A model's threads had 2 MiB of stack instead of 8

**Found by** an independent review of the fix of hang-140, run by a model. It was never released.

**Symptom.** A thread that uses 3 MiB died of SIGSEGV.

**Cause.** That fix made the stack unlimited, for which glibc gives threads 2 MiB.

**Fix.** The limit is finite, and never below the inherited one.

**Cost.** See hang-140.

**Test.** `test_plugin_has_a_large_stack_in_each_thread`.
