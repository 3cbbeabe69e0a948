# wrong-21: the shell's `OMP_NUM_THREADS` changed a solve's bits

**Found by.** An independent test of the clients, run by a model.

**Symptom.** `fetch --step` of an OpenMP model wrote a wrong state with a bound of 0.

**Cause.** `set_model_environment` set the variable only if it was absent.

**Fix.** It is always 1, and the other variables that choose threads or their schedule, of OpenMP and of the BLAS
libraries, are removed.

**Cost.** Threads need `slots_per_solve`.

**Test.** `test_model_gets_neither_the_callers_thread_count_nor_its_input`.
