# promise-29: a Python model that skips its initial file could not be continued

**Found by** an independent test of the clients, run by a model. The constructor read the file only without the input `initial_state`. A
continuation was refused for `data_files_digest`, or failed because another, unchanged data file "was edited".

**Cause.** A continuation inherits the digest of all files that the first run's constructor opened.

**Fix.** If the digest differs and the constructor got an initial state, the adapter searches the model directory for up to four
further files with which the digest matches. It tries 32 files of at most 2 GiB in total. The digest covers no paths, so it tries only
files whose path is a string literal of the sources or a text key of the job: any other may be a renamed input (wrong-10).

**Rejected.** Dropping the inherited digest, because it detects an edit between two runs. A second call of the constructor, without the
initial state, was reverted: an independent test, run by a model, showed that it aborted a wrapped Fortran module
(`test_continuation_calls_the_constructor_once_per_process`).

**Cost.** Each process of such a continuation hashes those files.

**Open.** The continuation fails if the search does, as after the initial file was replaced or deleted, or if its name is computed
(`test_continuation_finds_an_initial_file_with_a_computed_name`). One digest cannot distinguish that
from a change of another file. The error names the value of `model.data_files_digest` with which the job runs.

**Test.** `test_continuation_need_not_read_the_initial_file`.

**Why the deleted file has no fix with this digest.** A skipped initial file that was deleted, and a forcing file that was deleted from a globbed
directory, give the same inherited digest and the same opened files. The first must run and the second must fail. Telling them apart needs
the first run to record what its constructor reads with an `initial_state`, which no run stores.

## Ended by bundles

A run now has [one immutable copy of its model](../jobs-with-bundles.md), so no file is traced or compared. The tests of the
rule are `test_continuation_survives_deletion_of_the_initial_file` and
`test_continuation_inherits_the_bundle_unless_it_has_a_source`.
