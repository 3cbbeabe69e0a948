# input-8: a truncated file or an uncovered run was accepted, and rounding chose the regridding

Found by an independent test of the NetCDF connector, run by a model.

| How it showed | Cause | Fix |
|---|---|---|
| Half of a truncated record read as 0 W/m². | The expected size omitted the header's padding. | The offsets of the values are read from the header. |
| A run 35 days after the last daily record passed. | The outermost interval, a gap, counted as the spacing. | New jobs use at most 1.1 times the median spacing. |
| 8 of 40 columns were averaged, the others interpolated. | A width ratio of 1.5 was compared without a margin. | The margin is 0.1%. |

The stricter coverage cannot be part of `create`, which also opens stored runs. `check_new_ocean_job` applies it in the client
and on the node that admits a job.

`tests/test_netcdf_fill_values.py`, `tests/test_ocean_job_checks.py` and `tests/test_netcdf_positions.py` show the three bugs.
