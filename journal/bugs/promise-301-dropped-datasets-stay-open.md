# A dropped dataset keeps its file open beside other threads

**Found by** an independent test of the fix of wrong-161, run by a model.

**Symptom.** With six threads, a third of the deleted files stayed open.

**Cause.** xarray's finalizer tries the lock once, and all datasets share it.

**Fix.** The finalizer is queued, and runs when the lock is next released.

**Test.** `python/tests/test_python_files.py`.
