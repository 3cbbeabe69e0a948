# input-8: a truncated file or an uncovered run was accepted, and rounding chose the regridding

Found by an independent test of the NetCDF connector, run by a model.

| How it showed | Cause | Fix |
|---|---|---|
| Half of a truncated record read as 0 W/m². | The expected size omitted the header's padding. | The offsets of the values are read from the header. |
| A run 35 days after the last daily record passed. | The outermost interval, a gap, counted as the spacing. | New jobs use at most 1.1 times the median spacing. |
| 8 of 40 columns were averaged, the others interpolated. | A width ratio of 1.5 was compared without a margin. | The margin is 0.1%. |

The stricter coverage cannot be part of `create`, which also opens stored runs. `check_new_ocean_job` applies it in the client
and on the node that admits a job.

`tests/netcdf/test_netcdf_fill_values.py`, `tests/netcdf/test_ocean_job_checks.py` and `tests/netcdf/test_netcdf_positions.py` show the three bugs.

## Stored request IDs

An independent test of these fixes, run by a model, resubmitted unchanged job files of 8fb0f03. With the width margin, a 0.15° grid was
another job. Ambiguous stamps and strongly adjusted currents were refused before the request ID was looked up.

If a job's request ID has a run with other inputs, or the job is refused, the client now reads the files again with the earlier rules. It uses
that reading only if it gives the digests of the stored inputs, and then warns. The cluster compares the other fields as always. Removing the margin
was rejected, because rounding would again choose the regridding of new jobs. `tests/runs/test_stored_job_files.py` shows it.

Cost: with `--request-id`, one lookup for each job file that has input files or is refused. A new job or continuation at a ratio of 1.5 has other bits
than in 8fb0f03. Misread files, MOM's nominal axes north of 65° N, deep first levels and jobs that fail `check_new_ocean_job` on the node still lose their IDs.

An independent test of the fixes, run by a model, found two regressions, which the same test file shows.

- A paused node cost 5 s per job file, because every lookup tried it. A batch now skips a node that has sent no response.
- A continuation of a run of 8fb0f03 could not repeat its `[model]` at a ratio of 1.5, because the margin changed `initial_temperature`. The client
  now reads such a table with the earlier rules too, and keeps the stored grid if they reproduce it.

A further independent test, run by a model, found that a new forcing then gave the margin to all given forcing, so a repeated input changed
without a warning. So did a repeated forcing without `initial_temperature`. The client now inherits each input that the earlier rules reproduce.
Cost: a continuation reads its files twice if an input has other values but the earlier times. Test: `test_added_forcing_keeps_repeated_input`.
