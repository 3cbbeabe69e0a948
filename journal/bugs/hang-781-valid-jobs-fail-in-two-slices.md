# Jobs of 0.5.0 failed in the launch of two slices

**Found by** an independent review of the comparison of every restart, run by a model. It is a regression of wrong-46's fix, and was never released.

| Job | Cause | Fix |
|---|---|---|
| It writes a restart file in each slice, and its rule reads one name. | The longer launch wrote two, which the rule refuses. | That launch keeps only the file that the slices end with. |
| It has carried files, `check_every_restart = false`, and cannot launch two slices. | Carried files force the comparison, and its failure failed the run. | Such a job passes a comparison that it cannot launch, unless the slice has a gap. |
| Each launch gets the forcing of its start date's year. | One launch of two years really has another result, as that of a wrong model does. | None is possible. The error now names `check_every_restart`, which is the upgrade step. |

**Cost.** In the second job, a wrong choice of a restart file is not seen after the first check (wrong-46).

**Test.** `test_launch_of_two_slices_may_write_a_restart_file_between_them`, `test_sampled_run_with_carried_files_need_not_launch_two_slices`.
