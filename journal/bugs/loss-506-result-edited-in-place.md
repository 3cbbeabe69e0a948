# `run` replaces a result that was edited in place

**Found by** an independent test of the fix of loss-420, run by a model.

**Symptom.** A variable that xarray had appended to `NAME.nc` was gone after the next `run`.

**Cause.** Only `error_bound` was tested for xarray's fill value.

**Fix.** Every variable is, and one that is not float64 must have a `long_name`, as in every result. Test: `test_derived_name_replaces_no_result_with_an_appended_variable`.

An edit of values in place leaves no such mark. The second fix stored the modification time in an extended attribute, which a copy, a result of 0.5.0 and some file systems lack.

**Final fix.** Under a derived name, a file is replaced only if a checksum shows it unmodified. `append_checksum` writes the SHA-256 digest of the file after the end address of its HDF5 superblock.
A modified result of this release is refused before any solve. `back_up_unverified_file` repeats the test just before the rename, and keeps any other file as `NAME.nc.~1~`:
a result of an earlier release, which may or may not have been edited, and a file that has changed during the solve. The extended attribute is gone.

**Rejected.** Refusing the results of 0.5.0 would stop every script that writes into the same directory again. A digest in an attribute cannot cover the file's own bytes.

**Cost.** Each NetCDF file is read once more when it is written, and two or three times before it is replaced under a derived name. Each result of an earlier release leaves one backup.

**Tests.** `test_derived_name_*` in `tests/cli/test_kept_results.py`.
