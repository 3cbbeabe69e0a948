# The date of the initial state is dropped

**Found by** an independent test of NetCDF inputs and one of the numerics, run by a model.

**Symptom.** A state of 16 July ran in January of the year 1, if `ncwa` or xarray had left its time as a scalar that the variable does not name, or if
the job had `first_step`.

**Cause.** Only dimensions and the variable's own `coordinates` were searched. `apply_initial_date` returned early for a `first_step`.

**Fix.** A variable without a time coordinate takes the scalar times of its group, with the usual key for an only record. A time key without any time,
and `first_step` with a date, request `start_date`. A scalar depth that the global `coordinates` or `cell_methods` names is checked like a named one.

**Rejected.** Taking the date for step 0 with `first_step`: it may as well be that of the first step.

**Cost.** Such jobs need one more key.

**Test.** `tests/netcdf/test_declared_inputs.py`.
