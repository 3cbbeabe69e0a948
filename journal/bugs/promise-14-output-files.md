# promise-14: concurrent commands failed, and a time axis was not CF

**Found by.** An independent test of the clients, run by a model, and the library audit.

| Symptom | Cause | Fix |
|---|---|---|
| Of several commands with one new `--raw` directory, all but the first failed. | Each renamed its staging directory to that path. | After `ENOTEMPTY` the files are checked and moved as for an existing directory. |
| SIGHUP left a `.tmp` file. | Only SIGINT and SIGTERM unwound the command. | SIGHUP does too, unless it is ignored. |
| The death of a model in `serial` or `run --in-process` left `.tmp` files. | The model's process writes the output. | It reports the temporary paths, and the client removes them after a failure. |
| A step index had `axis = "T"`, for which CF requires a unit of time. | The attribute was unconditional. | It needs a step duration. |

An independent test of these fixes, run by a model, found that a long solve now outlived SIGHUP, so an alarm ends it after 2 s. It also mixed two
series in an existing directory, which was checked only at the start. Each commit now checks it under a lock. A further test blocked that lock with `flock`, so the wait ends after 5 s.

That alarm, like a second SIGINT, left the temporary file. Their handler now removes the paths in a list that forked processes share. It renames a
staging directory first, so that a writer cannot commit it with files missing. A later test sent two signals while the NetCDF file was being created,
before its path was in that list. The path is now registered before the file exists. Two signals also left `PARTIAL.*.tmp` in an existing
`--raw` directory, so that file is now written in the staging directory and renamed, which costs one more fsync.

SIGKILL left the temporary paths too. `fetch`, `serial` and `run` now fork a `CleanupProcess` in a session of its own, which removes the paths of that list when its pipe from the command ends.

**Cost.** One idle process per such command.

**Open.** Nothing runs after a power loss, or after SIGKILL of both processes, as of a whole cgroup. An unnamed file from `O_TMPFILE` was tried: `nc_create` of `/proc/self/fd/N` fails, because HDF5
resolves that link with `realpath`. A `--raw` directory cannot be unnamed at all. A later command cannot safely remove such a path: without locks that span hosts, it equals that of a long solve on another host.

**Tests.** `tests/cli/test_interrupted_commands.py` and `test_step_index_axis_is_not_marked_as_cf_time`.
`tests/known_issues/test_output_files.py` shows the open part.
