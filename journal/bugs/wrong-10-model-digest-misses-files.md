# wrong-10: a model's digest missed files

**Found by.** Independent tests of the model connectors and of the clients, each run by a model.

**Symptom.** After a file was replaced and the nodes were restarted, a run completed with slices of both versions and
`error_bound = 0`. The files were: data that `__init__` read through netCDF, `np.memmap` or a resolved link; an executable whose name
the compiler had split; a program beside a wrapper script; an installed library.

**Cause.** Files were found by Python's `open` audit event, for read-only modes and unresolved paths only, and by a search
for whole words from the top of the model directory. No search can find all that a solver depends on.

**Fix.** Validation stores a `ModelFingerprint` in the job's state description, and each worker compares it before its first solve.
The worker pool keys workers by it.

1. The probe digest covers the state after three fine steps. It needs no knowledge of files, and is checked again after each unsplit fine solve. A first version did that only for plain tasks, and its test showed that gang members solve unsplit slices too.
2. `open_tracer.c` is embedded in the programs, and preloaded into the interpreter from a memory file. It reports each `open` and `fopen` during
   the import and the constructor.
3. `program_search.cpp` also searches a file's own directory and, in a library that starts processes, for names in 4-byte pieces.

Model IDs and `problem_sha256` are unchanged, and runs without a fingerprint skip the comparison.

**Rejected.**

| Option | Reason |
|---|---|
| A wider model ID or `data_files_digest` | It fails the unfinished runs of 8fb0f03, and the recomputation of stored ones. |
| A second job key | It changes every Python job's digest, and continuations inherit it. |
| One digest over all files | A constructor that fills a cache reads other files than one that finds it. With a hash per file, the sets may differ once a constructor has written a file, and the error names the file. |
| All executables of the directory | Rebuilding one model would fail the runs of another. |
| Refusing a job whose probe fails or is slow | Slow models work today, and a run reports a failing solver better than a refusal does. |
| A probe of later steps | Validation has no valid state for them. |

**Cost.** Six fine steps per validation of a plug-in, outside the solve slots and for at most 5 s; three per fine solve, which is one more start of an executable; three per new worker, which for a gang
member is an unsplit solve of the full state. Each worker hashes the data files, up to 1 GiB of each. A job grows by 20 bytes per file.
Nodes whose first steps differ in their bits, as through libm, no longer cooperate.

**Tests.** `tests/models/test_model_fingerprints.py`. Its file tests change only later steps, so the probe cannot pass them.
`tests/known_issues/test_model_digests.py` shows the open part.

## Regressions and further forms

An independent test of this fix, run by a model, found these. The tests of the first five are in `tests/models/test_model_fingerprint_limits.py`,
and the others in `tests/models/test_model_fingerprints.py`.

| Symptom | Fix | Cost |
|---|---|---|
| An edit of an unrelated `build.sh` or `aquifer-solver2` failed a run, because pieces of 1 to 3 bytes occur in any library. | A first piece must follow a slash, an odd last one must precede a delimiter, and the stored names of other programs are not searched. | |
| A file that the constructor's child wrote, and that it removed, refused the job. | A file that no longer exists is left out. | |
| Hashing an archive exceeded the validation's timeout. | After 2 GiB, 512 KiB of each file is hashed. A worker accepts either digest, since it may open files in another order. | A small edit of such a file is missed across a restart. |
| Probes counted toward `solve_timeout_s`. | A worker reports each probe, whose first 10 s extend the timeout. A gang member restarts its timeout after the solve. | |
| An urgent job waited for an ensemble's probes. | The models take turns in `JobValidator`. | It still waits for one probe per queued model. |
| A refreshed cache hid an edit of its source. | A worker searches the model directory for the fingerprint's files that it has not opened. | At most 100,000 entries are listed. |

## Reverted fixes

A further independent test, run by a model, showed that two more fixes caused other failures. Both were reverted.

- The audit event `ctypes.dlopen` covered a library that `np.ctypeslib` loads. A constructor that rebuilt it to identical bytes then failed the solves of
  other workers (`test_loaded_library_may_be_replaced_by_identical_bytes`).
- A write during the probe counted as a solver's cache. A solver's log then hid an added data file, which gave a wrong answer
  (`test_added_data_file_is_refused_although_the_solver_writes_a_log`).

That test also found that the flag "a constructor has written a file" disabled too much: a log hid an added data file, and a new cache
hid the edit of its source.

A further independent test, run by a model, found that every continuation of a run of 8fb0f03 lacked a fingerprint, because
its absence marked inherited thread variables. The mark is now `Problem.inherits_thread_variables`, which the validating worker gets too, so
the probe has the run's threads. Such a continuation has another `problem_sha256` than in 8fb0f03. A continuation and a state file no longer
copy their predecessor's fingerprint, which could exceed the 4096 bytes of a job's key.
`tests/upgrade/test_stored_plugins.py` shows it.

## Origins of files, and installed libraries

The flag guessed which files are caches. It is replaced by evidence: the extended attribute `user.parareal.origin` says that this
model created a file, and is void after any other write. For a constructor's file it has a hash of the data files that this constructor
read, also outside the model directory. `data_file_comparison.cpp` lets two constructors read different files only where one wrote what the
other found. The tracer's log moved from Python to `open_log.cpp`.

| Form | Fix | Cost |
|---|---|---|
| A log or a keyed cache hid a change. | The comparison above | |
| Copies of a cache differed in a timestamp. | Equal sources count as equal bytes. | A constructor that writes a file also has its external data files hashed. |
| A solver stored a cache. | The tracer marks the files that a solver creates, and such a file may be added. | One `stat` per `open` of a Python solver |
| A child process read a file. | Children of the import and the constructor get the tracer, which opens the log by its path for each entry. | Static programs are not traced. A container prints that it ignores `LD_PRELOAD`. |
| `np.ctypeslib` loaded a library. | Libraries are found in `/proc/self/maps`. A worker watches the mapped inode, so a rebuild does not end it. | |
| An installed library changed later steps. | The fingerprint has a hash of each imported package and loaded library, except NumPy and those of the operating system. | A harmless upgrade of one fails unfinished runs, and nodes with other versions take no part, unless `NAME.build-id` exists. Each worker hashes them. |
| A file changed during a split solve. | Members repeat the probe after each split fine solve, if its steps made a `read` call or ran a program. | Three unsplit steps per solve, for such models only |
| The file of the initial state changed. | A worker with another initial state probes a piecewise constant state from 32 stored samples, and refuses only the task for the initial state. | Three more steps per validation, and 330 bytes per job |

A recomputation of a lost output skips the fingerprint and its probes, since the output's digest is known. So an upgrade that keeps the bits cannot lose data.

**Rejected.** Letting a worker with other files contribute once it reproduces a saved slice: in each form above, the change begins after the
saved slices. A probe of all the run's steps would be the serial solve.

**Open.** These have no fix short of that solve, or of a run-wide record of every file that any solve reads:

- A change that leaves the first three steps equal, in a data file outside the model directory, in a file that only solves read or run,
  in NumPy or the operating system, or behind `NAME.build-id`. Hashing external data would fail runs whose forcing archive only grows.
  `tests/known_issues/test_model_digests.py` shows it.
- A cache whose source is no file, such as a download, counts as equal to its rebuilt copy.
- Without extended attributes, and for caches that 8fb0f03 wrote, copies must have equal bytes, and a solver's cache counts as added.
- The file of the initial state must stay unchanged if the solver rejects the piecewise constant state.

**Tests.** `tests/models/test_model_caches.py` and `tests/models/test_model_dependencies.py`.

## Outdated caches

An independent test of the origins, run by a model, completed a run with two versions of a cache: its source in `NAME.d/` had been
edited, and one node had kept its copy. The source hash covered only the contents of other data files. It now also covers their paths,
the model's digest, its programs and its libraries. Caches with equal bytes still match, under any name.

**Cost.** Copies with different bytes, built before and after any change of the model, no longer share a run.

The probe also survives the deletion of a Python model's initial file: its call of `get_initial_state` no longer ends the worker.

**Tests.** `test_outdated_cache_is_refused` and `test_run_survives_deletion_of_its_initial_file`.

## Valid constructors that the wider tracing failed

An independent test, run by a model, found five models that ran in 8fb0f03 and now failed with `worker_failure`.

| Form | Fix |
|---|---|
| A program read its inputs through links in a random run directory. | Two files that only one constructor each has read match if their contents do, and the worker read its file through a new symbolic link. |
| A mesh generator ran only if the mesh was missing. | If a constructor creates files, an input of only its child processes is optional: the other constructor may lack it, but may not have other bytes or a substitute. Its entry has `is_unread` without `is_written`. |
| A pool's initializer raced with the return of `__init__`. | The input of a child that is still running is optional too. |
| A persistent Fortran solver opened its log for update. | A file that a running child has opened for update is not covered. |
| `create` compiled and loaded a library. | A library that was written during `create` counts as created, not as installed. |

**Cost, and open.** As in 8fb0f03, only the probe notices an added or removed optional input, or an edit of a file that a persistent child opens for update.
One node's trace does not distinguish these from the valid forms.

**Tests.** `tests/models/test_constructor_processes.py`, and `test_added_input_of_a_child_that_creates_files_fails_the_run` for the open part.

## Renamed inputs

An independent test of the two preceding fixes, run by a model, found that both accepted equal contents under any path.

| Symptom | Fix | Test |
|---|---|---|
| `flux_1.txt` became `sink_1.txt` during a run, which completed with both signs of the flux. | Another path matches only through a symbolic link that is newer than the worker. | `test_renamed_input_fails_the_run` |
| `flux_2.txt` became `flux_2.txt.bak`, and a continuation completed without it. The search of promise-29 took it for a skipped initial file. | The search tries only paths that the sources or the job name. | `test_continuation_fails_if_a_data_file_was_renamed` |

**Cost.** A run fails if `__init__` reads a hard link at a random path in the model directory, or a symbolic link there on a file server whose clock
is behind. A continuation fails if it skips an initial file with a computed name (promise-29).

**Open.** `tests/known_issues/test_model_digests.py` has a test of each form.

- An input that is renamed to a named path before a continuation, since the inherited digest has no path. See also the last section.

## Unreaped children

An independent test, run by a model, edited the input of a Fortran child whose output `__init__` read without reaping it. The run mixed both
versions: `kill(pid, 0)` succeeds for a zombie, so the file counted as a persistent child's log. The worker now reads the child's state, and
waits up to 250 ms for its exit. The file is optional, so equal constructors match whenever their children exit.

**Cost.** 250 ms per constructor whose persistent child has opened an existing file for update.

**Test.** `test_edited_input_of_an_unreaped_child_fails_the_run`.

## Targets of links

| Symptom | Found by | Fix | Test |
|---|---|---|---|
| An input was renamed, the constructor linked it into a run directory, and the run mixed both roles. | The test of "Renamed inputs" | The fingerprint records the target of a new link if it is in the model directory, and two links match only with equal targets. | `test_renamed_input_that_the_constructor_links_fails_the_run` |

**Cost.** 20 bytes of the job per link. Nodes on which the constructor links equal bytes from different paths no longer share a run.

## Caches that Python reads: a reverted fix

`data_files_digest` covers the bytes of a cache that Python's `open` reads, so a node with another valid copy cannot solve.

**Attempt.** A worker ignored that digest if its files matched a fingerprint with a cache and a probe.

**Result.** An independent test of that change, run by a model, got wrong slices with a bound of 0 in four forms that 8fb0f03 catches: a missing, an added
and a deleted input, and a cache of unseeded noise. The comparison of fingerprints skips added and missing inputs if only one side has built the cache,
since they may be its sources. The digest was their only check. The attempt is reverted.

**Cost.** Copies of such a cache need equal bytes. Otherwise the node takes no part, or the run fails with the file's name. If `open` also reads the
cache's source, the job whose validation builds the cache fails, since later constructors skip the source. The next job succeeds.

**Tests.** `test_cache_hides_no_other_input_that_python_reads`, and the expected failures `test_copies_of_a_cache_that_python_reads_may_differ`
and `test_first_job_may_build_a_cache_from_a_source_that_python_reads`.

## The remaining forms

`tests/known_issues/test_model_digests.py` and `test_uncovered_files.py` have a test of each. In most, a valid and an invalid history give the same observations.

| Wrong result | Why it stays |
|---|---|
| NumPy, and the operating system's libraries | Hashing them would end every unfinished run at a security update, and exclude nodes with another NumPy, although the documented elementwise arithmetic has equal bits. Only a solve shows whether a change matters. |
| External data, also the renamed target of a link | An edit of a later record and an archive that has grown both change the hash. The trace has no offsets, and the solver's later reads are unknown at validation. |
| Files that only solves use, and first steps that take too long | Validation cannot run the later steps, so their files are unknown when the job is stored. Covering them needs the hashes in each slice's record, which is a new format, and a rule for files that solvers write. |
| A file that a persistent child opens for update | The trace equals that of its log. Covering it was tried, and failed valid Fortran solvers ("Valid constructors"). |
| An added or removed input of a child that outlasts `__init__` or creates files | Two equal constructors also differ in these reads. Requiring them was tried, and failed pools and mesh generators. |
| An added or removed input of a C library, if one worker builds a cache that another finds | A constructor that finds its cache skips the sources, which a user may also have deleted. The trace does not show which inputs are sources. |
| A cache whose source is no file | Copies with other timestamps and copies of other downloads both have other bytes and equal traced sources. |
| The unhashed blocks of large files | Hashing whole archives exceeded the validation's timeout. |
| Code behind an outdated `NAME.build-id` | The file declares different binaries equivalent, so a rebuild of one source looks like a change of it. |
| A run that 8fb0f03 stored | Nothing recorded its files. A fingerprint taken now might be that of the changed ones. |
| An input renamed to a named path before a continuation | The inherited digest has no paths, and stored runs fix its definition. The trace equals that of a skipped initial file. |

| False failure | Why it stays |
|---|---|
| Differing or solver-made caches without extended attributes, or from before a change of the model | Without a valid origin, such a file looks like an edited or added input. Trusting it was tried, and gave wrong results ("Reverted fixes", "Outdated caches"). |
| A log that `__init__` opens for update and only the solver writes | Fortran, SQLite and `np.memmap` open inputs in the same way, so the trace equals that of an input that is edited during a solve. The error now names this cause. |
| A hard link or a backdated symbolic link at a random path | It looks like a renamed input. Accepting equal bytes under any path was tried, and gave wrong results ("Renamed inputs"). |
| A changed initial file, if the solver rejects the piecewise constant state | The worker then has no state with a known result. Skipping the probe would hide a change of the solver. |
| Another copy of a cache that Python reads | Ignoring `data_files_digest` was tried, and gave wrong results. A continuation, `serial` and `verify` have only that digest, whose definition stored runs fix. |

## Ended by bundles

A run now has [one immutable copy of its model](../jobs-with-bundles.md), so no file is traced or compared. The tests of the
rule are `test_two_analysts_run_versions_of_one_model_while_editing_it` and
`tests/models/test_sandbox.py`.
