# hang-19: a Python model's process pool hung its worker

**Found by.** An independent test of the model connectors, run by a model.

**Symptom.** After an `OSError` in a model with a `ProcessPoolExecutor`, `serial` never exited, and the cluster's workers held their slots forever.

**Cause.** The interpreter exited, but its forked children kept the socket open, and the worker waited only for the end of file.

**Fix.** `PythonProcess` also polls the interpreter's pidfd, when it sends and when it receives. The adapter kills its `multiprocessing` children before it exits, and
a forked child exits when the worker closes the socket, so a pool does not outlive a client either.

**Rejected.** Only closing the socket in forked children: a fork in C runs no Python hook.

**Cost.** One idle thread per forked child.

**Test.** `test_process_pool_ends_with_its_interpreter`.

**Regression.** An independent test of this fix, run by a model, found that a forked child that closed its descriptors exited with 0 before its `exec`, so a
run completed with steps missing. The thread took `POLLNVAL` for the worker's end. It now acts only if the descriptor is still the socket, and exits
with 1. Test: `test_forked_child_may_close_its_descriptors`.
