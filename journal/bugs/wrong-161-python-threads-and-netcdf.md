# With threads, `open_dataset` returns another run, and `submit_job` crashes

**Found by** an independent test of the clients, run by a model.

**Symptom.** Four threads with one path got another run in 20 of 80 calls. With 16 threads that submitted arrays, 13 of 24 interpreters failed, 8 by a signal.

**Cause.** The file's identity was read after the executable had exited. libnetcdf is not thread-safe, and xarray locks only the transfers of values.

**Fix.** A lock for each path covers the download and the opening, and the file's `run_id` or `ensemble_id` is compared, for other processes. All of the client's calls of netCDF4 hold
xarray's lock, through a reentrant wrapper.

**Rejected.** `to_netcdf` under xarray's lock would deadlock, and under a separate lock it would race with xarray's reads.

**Cost.** A lazy input array is loaded into memory before it is written.

**Test.** `python/tests/test_python_threads.py`.
