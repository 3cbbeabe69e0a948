# hang-20: a late mount or a killed child process was final

**Found by.** An independent test of the model connectors, run by a model.

**Symptom.** If a Python environment appeared 2 s after the nodes started, its runs stalled until the next restart. If the target of a link in `NAME.d/` did, they
failed with `version_changed`. One SIGKILL of a model's child process failed a run with `model_failure`.

**Cause.** A node identified its models once, and left a dangling link out of the ID. A solver's first failure counted as the result of its arguments.

**Fix.** `ModelMonitor` repeats the identification of a model that does not load, has a dangling link or has an empty `NAME.d/`, and the listing of a directory without
plug-ins. The period grows from 2 to 60 heartbeat intervals. For the first 600 intervals the node publishes those names as incomplete, which prevents `version_changed`.

`TaskRunner` repeats a plug-in's failed task once: a fine solve in another worker, and other tasks in any. A broken Python process pool ends the worker. `plume` aborts if `calloc` fails.

**Rejected.** Refusing a model with a dangling link: such models work today. Waiting for the link forever would keep their runs from ever failing after a real change.

**Cost.** A failing task runs twice. An unusable model is loaded once per 60 intervals. Its runs fail up to 600 intervals later after an upgrade.

**Open.** A lasting fault of one host that the model returns as a status still fails the run.

**Tests.** In `tests/models/test_model_effects.py`: `test_run_survives_late_mount_of_linked_file`, `test_model_is_available_after_late_mount` and
`test_solve_is_repeated_after_its_child_process_is_killed`.

**Further forms.** An independent test of this fix, run by a model, found two. An empty mount point within `NAME.d/` was not awaited.
A dangling link outside `NAME.d/` that only `__init__` reads leaves the model ID unchanged, so the
node took tasks and failed them. Now a model's refusal that names a missing file is a local failure during those 600 intervals. `tests/models/test_late_mounts.py` has both.

An empty subdirectory of `NAME.d/` counts as missing files. The first such fix was reverted: a further independent test, run by a model, showed that nodes then
took a solver's temporary file in it into the model ID, which failed the run and refused later jobs
(`test_temporary_file_in_empty_data_subdirectory_keeps_the_model_id`). A node now also keeps the IDs that it had at its start.

A third independent test, run by a model, found three forms that those two messages of `create` missed: a file of `get_initial_state`, a
solver's file, and a constructor that lists the mount point. Validation has created and probed the model, so during the 600 intervals
every refusal by `create` is now local, and so is a failure of `create` or the probe that names a missing file
(`test_run_survives_late_mount_of_data_file`). A lasting one fails its run that much later.

Still open: a file that only later steps read, and a constructor that silently reads fewer files. The first looks like a job that
exceeds its forcing, and the second like an edit; both should fail at once.
`test_run_awaits_late_mount` shows both, and the compiled plug-in below.

**A regression.** The case of a Latin-1 error message showed that a compiled plug-in's lasting refusal now stalled its run for 600 intervals.
A refusal is local only if it names a missing file or is a Python constructor's exception
(`test_refusal_that_names_no_missing_file_fails_the_run_after_a_restart`). The cost: as in 8fb0f03, a late mount fails the run of a compiled
plug-in whose message lacks `strerror(ENOENT)`.

**Ended** by bundles, [the host process and declared failures](../model-host.md), which replace the fixes and tests above.
