# promise-22: a model's `mpirun` consumed the client's standard input

**Found by.** An independent test of the clients, run by a model.

**Symptom.** A shell loop over run IDs verified one of three runs, and exited with 0.

**Cause.** The model ran in the client's process, with its standard input.

**Fix.** A `ModelProcess` reads `/dev/null`, as a worker does.

**Cost.** None.

**Test.** `test_model_gets_neither_the_callers_thread_count_nor_its_input`.
