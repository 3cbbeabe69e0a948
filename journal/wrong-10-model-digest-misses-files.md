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

**Open.** A change is still missed if it leaves the first three steps equal, or the job has no probe digest, and the file is outside the
model directory or is read only by solves outside `NAME.d/`. The same holds for a stale `NAME.build-id`. Split solves do not repeat
the probe. Hashing installed libraries would fail every run at each update of the operating system.

**Tests.** `tests/test_model_fingerprints.py`. Its file tests change only later steps, so the probe cannot pass them.
`tests/known_issues/test_model_digests.py` shows the open part.

## Regressions and further forms

An independent test of this fix, run by a model, found these. The tests of the first five are in `tests/test_model_fingerprint_limits.py`,
and the others in `tests/test_model_fingerprints.py`.

| Symptom | Fix | Cost |
|---|---|---|
| An edit of an unrelated `build.sh` or `aquifer-solver2` failed a run, because pieces of 1 to 3 bytes occur in any library. | A first piece must follow a slash, an odd last one must precede a delimiter, and the stored names of other programs are not searched. | |
| A file that the constructor's child wrote, and that it removed, refused the job. | A file that no longer exists is left out. | |
| Hashing an archive exceeded the validation's timeout. | After 2 GiB, 512 KiB of each file is hashed. A worker accepts either digest, since it may open files in another order. | A small edit of such a file is missed across a restart. |
| Probes counted toward `solve_timeout_s`. | A worker reports each probe, whose first 10 s extend the timeout. A gang member restarts its timeout after the solve. | |
| An urgent job waited for an ensemble's probes. | The models take turns in `JobValidator`. | It still waits for one probe per queued model. |
| A refreshed cache hid an edit of its source. | A worker searches the model directory for the fingerprint's files that it has not opened. | At most 100,000 entries are listed. |

These stay open, each with a test in `tests/known_issues/test_model_digests.py`. The last three fail a run with an error, whereas removing
their checks would restore a wrong answer.

- A child process of the constructor is not traced: it may close and reuse the log's descriptor.
- Copies of a cache that differ in a timestamp look like data files that differ between the nodes.
- A cache that a solver stores after the probe, or in a job without one, looks like an added data file.
- Another initial state may as well come from an upgraded library, so it fails the probe.

## Reverted fixes

A further independent test, run by a model, showed that two more fixes caused other failures. Both are reverted, so the forms that they addressed are open.

- The audit event `ctypes.dlopen` covered a library that `np.ctypeslib` loads. A constructor that rebuilt it to identical bytes then failed the solves of
  other workers (`test_loaded_library_may_be_replaced_by_identical_bytes`). An edit of such a library is missed again, as in 8fb0f03.
- A write during the probe counted as a solver's cache. A solver's log then hid an added data file, which gave a wrong answer
  (`test_added_data_file_is_refused_although_the_solver_writes_a_log`). Any cache that a solver first stores for constructors again fails the run, unlike in 8fb0f03.

That test also found a form that stays open: if a cache that is named after its source's modification time exists at submission, the fingerprint lacks the
source, and a worker that writes the next cache accepts the edit. Any write of a constructor, such as a log, likewise hides an added data file.
All four open forms have tests in `tests/known_issues/test_model_digests.py`.

A further independent test, run by a model, found that every continuation of a run of 8fb0f03 lacked a fingerprint, because
its absence marked inherited thread variables. The mark is now `Problem.inherits_thread_variables`, which the validating worker gets too, so
the probe has the run's threads. Such a continuation has another `problem_sha256` than in 8fb0f03. A continuation and a state file no longer
copy their predecessor's fingerprint, which could exceed the 4096 bytes of a job's key.
`tests/upgrade/test_stored_plugins.py` shows it.
