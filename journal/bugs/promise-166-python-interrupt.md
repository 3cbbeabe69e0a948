# An interrupt of Python leaves a temporary file

**Found by** an independent test of the clients, run by a model.

**Symptom.** Ctrl-C during `fetch_netcdf` left the `.tmp` file.

**Cause.** `subprocess.run` sends SIGKILL after 0.25 s.

**Fix.** The client sends two SIGINTs, after which the executable removes its files, and waits for up to 10 s.

**Test.** `python/tests/test_python_files.py`.
