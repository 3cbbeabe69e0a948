# input-7: a calendar was ignored, `1200` was a time zone, and dated years became a cycle

Found by an independent test of the NetCDF connector, run by a model. A test of the clients found the same `start_date`.

| How it showed | Cause | Fix |
|---|---|---|
| Records applied 30 days early. | Only `calendar` was read. | `month_lengths`, `leap_year` and `calendar_type` are used or refused. |
| Records or a run were 24 hours early. | `parse_date` accepts a zone without a sign or a clock time. | An origin's `1200` is noon, as in UDUNITS. Such a `start_date` is refused in new jobs. |
| Three yearly files were interleaved. | A file name in `history` marked a climatology, whose length was limited per file. | Operators match as words, and the limit covers all files. |

Correcting `parse_date` itself was rejected: it would change the fine solution of stored runs. Their continuations inherit the date
unchecked.

A 365-day climatology whose bounds start in a leap year, and "°C" in Latin-1, were refused and are now read.
`tests/netcdf/test_netcdf_stamps.py` and `tests/netcdf/test_ocean_job_checks.py` show the bugs.
