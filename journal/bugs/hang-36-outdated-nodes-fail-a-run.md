# hang-36: four outdated nodes failed a healthy run

**Found by** a review of `confirm_slice_failure`, run by a model, and reproduced on six processes.

**Symptom.** After a data file changed on five of six nodes, a run failed with `worker_failure`, although the sixth could solve it.

**Cause.** Any four failed nodes proved that the run was at fault. That holds for a crash, but any number of nodes may have other files.

**Fix.** A decline has `has_model_mismatch` if its error says that a file differs or is missing. Such nodes do not count toward the four, so the
run fails only when no live node is untried.

**Cost.** If every node has other files, or a solver always dies of a missing file, the slice visits every live node before the run fails.

**Test.** `test_outdated_nodes_do_not_fail_a_run_while_a_matching_node_is_untried`.

## Queued continuations

**Found by** a reading of that fix, by a model. With a data file deleted on four of five nodes, two of ten queued continuations
failed with `invalid_continuation`, and the fifth node completed the others.

**Cause.** `decline_start` counted every refusal toward the four. **Fix.** It marks a refusal as `SliceSupervisor` marks a worker's death.

**Cost.** If every node lacks the file, every live node validates the job before it fails. While one of them declines the start for a local
reason, the run stays queued and shows a cause, as it already did with fewer than four refusals.

**Test.** `test_outdated_nodes_fail_queued_continuations_only_if_no_node_matches`.

## A file that the constructor skips

**Found by** a test of hang-20, run by a model. If `__init__` lists its data files and finds none, the worker reports
`unknown key model.data_files_digest`. `is_model_mismatch` missed that text, so four such nodes failed a run that another could solve.

**Fix.** It now matches that text, at the cost above. **Test.** `test_nodes_that_skip_a_missing_data_file_do_not_fail_a_run`.
