# loss-31: an exception in one write ended `run`, and Slurm then deleted every run

**Found by.** An independent test of the clients, run by a model.

**Symptom.** The output directory had mode 000 for 15 s while the first of two runs completed. `run` exited with 2 and printed no run.
`night.sbatch` ended the allocation, and the nodes deleted the complete and the active run.

**Cause.** `run` deferred only the write errors that were returned, and `std::filesystem` throws. The script knew the runs only from the
report of `run`, and took an empty report for "nothing to save".

**Fix.**

- `run` converts any exception of a write or of the submission into an error. An exception in the submission would also have deleted a temporary
  cluster with its acknowledged runs (by reading; no test). The functions of forked children are `noexcept`, so that no child continues in that handler.
- `run --in-process` continues with the remaining jobs after an error.
- After any nonzero exit code, the script takes the run IDs from `parareal list` and from the log of `run`, since a list can omit a new run above 17 nodes.
  It ends only after a successful list, when each run is written, failed, cancelled or deleted.
- The script ends `run` once `srun` has exited and every host refuses connections. Since loss-28, `run` had waited for the time limit then.

**Cost.** After `run` is killed, a result that it had written is written again as `RUN_ID.nc`. If `run` fails and `list` keeps failing (promise-2), the
allocation lasts until its time limit or `scancel`.

**Tests.** `test_failed_stat_affects_no_other_result`, `test_results_are_written_after_run_is_killed` and `test_allocation_ends_once_all_nodes_have_exited`.
The last replaces a test that required the allocation to end after exit code 3 although all nodes were alive.

## Defects of the first fix

An independent test of the delivery of results, run by a model, found these with mocks of Slurm. All but the second were regressions of a18ecd9.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `srun` was killed and all nodes paused for 50 s. The script ended, and the active run was lost. | One failed `cluster status`, also a timeout, counted as the exit of all nodes. | Every host must refuse a connection to the API port. | `test_runs_survive_an_outage_after_srun_is_killed` |
| With bash 5.0 and a full `TMPDIR`, an unwritten result was lost. | A here-string needed a temporary file, and its failure left no run IDs. | A pipeline, whose failure repeats the attempt. | `test_results_are_written_although_tmpdir_is_full[True]` |
| With a full `TMPDIR`, the exit code was 2, and each result was written twice. | The report went to a file there. | It stays in memory. | The same, with `[False]` |
| After SIGTERM to the batch shell alone, the script did not end. | The `wait` of the exit trap also waited for `run`. | `run` is the child of a subshell. | `test_allocation_ends_after_sigterm_to_the_batch_shell` |

`test_allocation_ends_if_all_nodes_exit_after_run_has_failed` covers a case that had no test.

**Cost.** If all nodes have exited but a host is unreachable, the allocation lasts until its time limit or `scancel`. A firewall that makes every host
refuse connections after `srun` was killed still counts as the exit of all nodes (by reading).
