# A continuation from a state file shifted the clock

**Found by** independent tests of the numerics and of own models, run by models. A job that continued a `--raw` file with
another `dt_s` labelled its states with wrong times. With no key changed, one whose first run had a `first_step` took its
`start_date` from `initial_temperature`, which that run had not, and was 4 K off with `error_bound = 0`.

**Cause.** The file's attribute held only a bound, so nothing could be compared with the run that wrote it.

**Fix.** The attribute now holds the run's `StateDescription` (see `wrong-4-unchecked-continuations.md`) and the
`start_date` and `time_offset_s` of `ocean-heat`. The job inherits these two keys, and carries the description to whoever
completes it, the node or a local solve. Each file of `fetch --chain --raw` has the clock of its own run. Without the
attribute, a default `start_date` is ambiguous, so the job must give it.

**Rejected.** One default `start_date` for both jobs would change the results and request IDs of existing job files.

**Cost.** A job that deliberately moves a state to another grid or model needs a copy without the attribute.

**What remains, and why no fix exists.** A file without the attribute is only bytes, and the attribute of 8fb0f03 has no clock, only the
variables, which are now compared. The same bytes and the same job are valid if the state's run had the job's `dt_s`, so no check can refuse one
and accept the other. A header would break the raw format, a second file is lost when only the state is copied, and a table of digests on
the client would make a job's validity depend on its host. A required key would refuse every job that follows the manual of 8fb0f03.

**Test.** The state file tests in `tests/runs/test_continuation_checks.py`.

## File systems without attributes, and copied directories

An independent test of the clients, run by a model, showed that this argument holds only for a lone file and for files of 8fb0f03. A failure of
`setxattr`, as on NFSv3, was ignored, and `cp -r` of a directory would keep a second file.

**Fix.** If `setxattr` fails, `--raw` writes the value to `.NAME.record` beside the state, and a continuation falls back to that file. The
state's digest excludes a stale one. Test: `test_state_file_keeps_its_clock_without_extended_attributes`.

**Cost.** On such a file system, the directory has one hidden file per state.

**Open: `cp -r` from a file system with attributes.** Such a copy keeps only names and bytes, so every `--raw` directory would need a further
entry. Programs written for 8fb0f03 read all entries as states, as its own tests do with `sorted(directory.iterdir())`, and would take the record
for the first state. So a fix exists, but it breaks those programs.

That fix was tried. With the hidden file always written, two of the 82 tests in the files `test_result_commands.py`, `test_run_commands.py` and
`test_output.py` of 8fb0f03 failed, which pass without it: `test_netcdf_and_raw_files_hold_same_states` and `test_raw_directory_never_mixes_two_results`.
It was not kept. A record beside the directory is not copied by `cp -r`. The mode bits are the only other part of a file that `cp` keeps, and they
cannot hold a clock.

**Later.** [restart-files](../restart-files.md) describes what became of the remainder.
