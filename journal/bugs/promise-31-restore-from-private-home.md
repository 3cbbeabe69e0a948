# promise-31: the documented restore fails from a private home directory

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** With a home directory of mode 0700, every host reported "is not restored".

**Cause.** `find -exec` returns to its working directory, which the user `parareal` may not enter. The test's mock dropped `sudo`.

**Fix.** The runbook runs `find` in `/`. It also reads the host's archive before it deletes anything.

**Cost.** None.

**Test.** `tests/cluster/test_backup.py`, whose mock now runs each `sudo` command in a directory that it may not enter.

**A second form.** Another such test ran the runbook on Debian hosts with the package, systemd, sshd and sudo. The restore and `swap_data` always failed at
`sync -f`, which lacked `sudo`, since the data directory has mode 0700. Both now run it as `parareal`, and the mock refuses any other user.
The restore also failed on a reinstalled host, whose data directory exists only after a first start. It now creates that directory.
