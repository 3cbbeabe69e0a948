# wrong-21: the shell's `OMP_NUM_THREADS` changed a solve's bits

**Found by.** An independent test of the clients, run by a model.

**Symptom.** `fetch --step` of an OpenMP model wrote a wrong state with a bound of 0.

**Cause.** `set_model_environment` set the variable only if it was absent.

**Fix.** It is always 1, and the other variables that choose threads or their schedule, of OpenMP and of the BLAS
libraries, are removed.

**Cost.** Threads need `slots_per_solve`.

**Test.** `test_model_gets_neither_the_callers_thread_count_nor_its_input`.

**Regression.** An independent test of this fix, run by a model, found that an upgrade changed the bits of an unfinished run of 8fb0f03 whose nodes had
`OMP_NUM_THREADS=2`, and that complete runs no longer verified. Workers and clients now inherit the variables for a run without a fingerprint, which
only earlier releases stored. Such runs still need one environment on all hosts.
Test: `TaskRunnerTest.OnlyJobWithoutFingerprintInheritsThreadCount`.

**Continuations.** A further independent test, run by a model, found that a new continuation of such a run got one thread, so that the chain equalled no
serial solve. A job whose predecessor inherits the variables now has `Problem.inherits_thread_variables`, and its local solves inherit them too.
A continuation from a state file is a new job, with one thread. Test: `test_chain_inherits_thread_variables`.

**Queued continuations.** A model that read this fix found that every queued run, also of a new chain, lost its fingerprint when it started, and so
inherited the variables. The starter looked for the fingerprint in a job that it had rebuilt without one. It now looks at the stored job. A run that 8fb0f03 queued
still gets none, because the new field would change its `problem_sha256`, which the upgrade test compares.
Test: `test_queued_continuation_keeps_the_thread_count`.
