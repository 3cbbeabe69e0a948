# A dropped dataset kept its file open

**Found by** an independent test of the clients' fixes, run by a model. It was never released.

**Symptom.** Each finalizer of a dataset from `open_dataset` printed an `AttributeError`, and the descriptor stayed open.

**Cause.** The lock of wrong-161's fix was only a context manager, but xarray's finalizer calls `acquire(blocking=False)`.

**Fix.** The lock has `acquire` and `release`. A finalizer does not get it while its own thread is inside the library.

**Test.** `test_dropped_dataset_closes_its_file`.
