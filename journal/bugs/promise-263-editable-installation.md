# An editable installation bundles unrelated scripts

**Found by** an independent review of the fixes of jobs and models, run by a model.

**Symptom.** After `pip install -e .`, editing a script that the model never imports made a resubmission another job.

**Cause.** The fix of wrong-153 bundles each local module that hides an installed one. With the model's directory on `sys.path`, every local module hid itself.

**Fix.** A module hides another only if one of that name is installed outside the model's directories.

**Rejected.** Removing those directories from `sys.path`, which misses the import hooks of editable installations.

**Cost.** None.

**Test.** `test_editable_installation_bundles_no_unrelated_module` in `tests/models/test_plain_execution.py`.
