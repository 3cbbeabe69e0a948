# test-110: limits that were loosened, and tests that were deleted

**Found by** a reading of the history, by a model.

| Test | Change | The original today | Now |
|---|---|---|---|
| `test_local_solves_include_the_inherited_error` | A relative tolerance of 1e-3, not 1e-6 | Passes: the bounds differ by 8e-9. | Restored |
| `test_hedge_of_a_long_first_task_preempts_no_healthy_gang` (hang-34) | Deleted | Passes, in 82 s without processor time. | Restored |
| `SmallImbalanceResizesNoGang` | A slot moves at a work of 115, not 110 | Fails. The same commit added `kHeldShareFactor`, which moves the threshold to 111.45. | It must stay at 111, and move at 112. |
| `SlicesAndTheLeaderLeaveTheStorageNodesOnceAFleetJoins` | A split run has at most 2 owners, not at least 10 | Contradicts the passing test: [one owner](../night-overhead.md#one-owner-for-a-runs-slices) was that commit's purpose. | Unchanged. An unsplit run still needs 10. |
| Two pool tests of `TaskRunnerTest` | A memory limit of 4 GiB, not 512 MiB | Under AddressSanitizer, for which the limit was raised, their three workers have 1,182 MiB. Ordinary ones have 58 MiB, so neither limit applies to them. | Unchanged. They test the limit on idle workers, and the memory limit has its own test. |

## Four tests of `test_stored_job_files.py`

e857a263 removed the second reading of a job's files under the rules of 0.3.0, which these tests were about. All still fail.

| Test | Failure |
|---|---|
| `test_job_without_a_deciding_key_returns_its_stored_run` | The job is refused for a missing key, as the changelog says. |
| `test_width_ratio_without_a_margin_returns_its_stored_run` | The request ID belongs to another job, as the changelog says. |
| `test_added_forcing_keeps_repeated_input` | A repeated input is read again under today's rules, or refused if it would change the coast. The changelog says to omit it. |
| `test_lookups_of_a_batch_skip_an_unreachable_node` | It expects one connection before a later job file is found missing. There is none now. |

## Three tests of loss-12

They still fail, and the tests that replaced them call `cluster recover`.

| Test | Failure |
|---|---|
| `test_backup_that_runs_in_part_does_not_join_its_restarted_original` | The copy loses a run that its original has deleted. It is a raw clone without `needs_recovery`, which [the guarantees exclude](../three-assumptions.md#a-raw-clone). |
| `test_intact_disk_is_usable_after_start_with_an_empty_directory` | The retired directory's node stops, and names `cluster recover --merge`. |
| `test_directories_that_were_retired_at_different_times_start_together` | The same. [Reusing such directories lost data](loss-12-clusters-merge.md). |
