# Adding one velocity component drops the other

**Found by** an independent test of data sets and one of the numerics, run by a model.

**Symptom.** A job that added `northward_velocity` to a series or data set of `eastward_velocity` ran without the latter, 1.66 K from the job with the
files. A restart file refused its own single component.

**Cause.** A series stores both components together, and is replaced as a whole. The guard looked only at the job's own table, and only if the earlier
side had both. A restart file did not say which components it had.

**Fix.** `require_kept_components` refuses any replacement whose components do not include the earlier ones, between files, data sets, runs and
restart files. The restart file of a job with a series has the attribute `input_names`.

**Rejected.** A new model input with the components, which would have changed the identity of every stored job with a series.

**Cost.** A series whose components are unknown, from a restart file of 0.5.0 or a job without a report, counts as having both, unless the same series
is repeated. 0.5.0 cannot read a new restart file of a job with a series.

**Why the first cost stays.** A restart file of 0.5.0 has only the digest of the series, not its values, its components or the job's report. So the file of a job with both components
cannot be told from that of a job with one, and accepting one component would bring back the wrong result for the first. The refusal asks for both components; the absent one can be a file of zeros.

**Test.** `tests/netcdf/test_input_basins.py`. The refusal that stays is an expected failure in `tests/known_issues/test_stored_runs.py`, on a file that 0.5.0 wrote.
