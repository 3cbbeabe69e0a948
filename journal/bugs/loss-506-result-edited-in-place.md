# `run` replaces a result that was edited in place

**Found by** an independent test of the fix of loss-420, run by a model.

**Symptom.** A variable that xarray had appended to `NAME.nc` was gone after the next `run`.

**Cause.** Only `error_bound` was tested for xarray's fill value.

**Fix.** Every variable is, and one that is not float64 must have a `long_name`, as in every result. Test: `test_derived_name_replaces_no_result_with_an_appended_variable`.

An edit of values in place leaves no such mark. A new file therefore has its modification time in the extended attribute `user.parareal.mtime_ns`, and a later time counts as an edit.

**Cost.** `run` also refuses a result after `touch`.

**Open.** A result of 0.5.0, a copy, and a file on a file system without extended attributes have no such time. After an edit of its values, such a file equals an untouched result of another model.
A digest inside new files would cover the last two, but not the first.
`tests/known_issues/test_output_files.py` shows it.
