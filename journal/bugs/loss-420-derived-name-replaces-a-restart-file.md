# `run` replaces a restart file or an edited result

**Found by** an independent test of the connectors, run by a model.

**Symptom.** `run --output DIR` replaced a restart file, or a file that xarray had derived from a result, if it was named `NAME.nc`.

**Cause.** Any file whose `source` began with "parareal" counted as a result.

**Fix.** A name that the user has not given replaces only a file with `result_status` and without the marks of a rewrite: the `history` of cdo and nco, or xarray's NaN fill value of `error_bound`.

**Rejected.** A checksum in each result would also show an edit in place, but the results of 0.5.0 have none, and each check would read the whole file.

**Test.** `test_derived_name_replaces_no_restart_file_or_rewritten_result` in `tests/cli/test_kept_results.py`.
