# wrong-11: covered files changed under a worker

**Found by.** An independent test of the model connectors, run by a model.

**Symptom.** A run completed with slices of two versions of its data, after a file was edited or added while the nodes ran, was added
before a restart, or was restored while a constructor ran.

**Cause.** A Python model's data was hashed once, after the constructor, and never watched. Only the files that `NAME.d/` had at
the load were watched. A job whose constructor had read no file accepted any later `data_files_digest`.

**Fix.** The files that a Python model opens join `ModelFiles`, which is checked around each solve and now around `create`. The tracer takes
a file's write stamp before it is opened, so a write during the constructor ends the worker. The directories of `NAME.d/` are watched, and listed again
when one changes. The [fingerprint](wrong-10-model-digest-misses-files.md) records an empty set of files too.

**Rejected.** Failing on any change of a directory's time: Python creates `__pycache__` there.

**Cost.** Two `stat` calls per data file and directory for each solver call. A file that `__init__` opens for update, and that solves
then write, counts as edited.

**Tests.** In `tests/models/test_model_fingerprints.py`: `test_worker_notices_*`, `test_restarted_worker_notices_optional_data_file` and
`test_data_file_that_is_restored_during_constructor_is_read_again`.
