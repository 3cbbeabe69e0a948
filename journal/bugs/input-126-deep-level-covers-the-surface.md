# A first level at 100 m serves as the surface

**Found by** an independent test of NetCDF inputs, run by a model.

**Symptom.** Levels of 100, 500 and 1,000 m gave a surface temperature of 16 for 25 °C.

**Cause.** The top of the first layer was extrapolated to -100 m, and only that edge was tested.

**Fix.** Without bounds, a first level below 60 m covers at most 30 m above it, unless its extrapolated top lies at or below the surface.

**Rejected.** Cutting the last layer at `max_depth_m`, the other form of this bug, which remains open. It changes the layers of stored chains and data
sets, whose repeated region would then be refused.

**Test.** `test_first_level_at_100_m_is_no_surface` in `tests/netcdf/test_declared_inputs.py`.
