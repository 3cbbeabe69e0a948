# A first level at 100 m serves as the surface

**Found by** an independent test of NetCDF inputs, run by a model.

**Symptom.** Levels of 100, 500 and 1,000 m gave a surface temperature of 16 for 25 °C.

**Cause.** The top of the first layer was extrapolated to -100 m, and only that edge was tested.

**Fix.** Without bounds, a first level below 60 m covers at most 30 m above it, unless its extrapolated top lies at or below the surface.

**Rejected.** Cutting the last layer at `max_depth_m`, the other form of this bug, which remains open. It changes the layers of stored chains and data
sets, whose repeated region would then be refused.

**Test.** `test_first_level_at_100_m_is_no_surface` in `tests/netcdf/test_declared_inputs.py`.

## The last layer

It is now cut at `max_depth_m`. The objection above is met by `StoredLayers`: a job that builds on a run, a restart file or a data set keeps their layers if those are the uncut ones.

**Cost.** A new job whose last layer reached below the key has other bits and another request ID. Its last level may lie on the floor of its layer. An import that is combined with one of 0.5.0
must name that one's depth.

**Test.** `tests/netcdf/test_max_depth.py`. Two older tests expected the uncut layer, and now have the key 75 for 50, and the advice 0.022 for 0.023.
