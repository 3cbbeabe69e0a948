# input-11: land filled with a plausible constant

**Found by.** Generated input files. Land that held an undeclared -1 was accepted, so water started at -1 °C wherever the bathymetry's coast lay further inland.

**Fix.** The rule for zeros on the job's land now covers any constant. It needs several rows and columns, and no occurrence in interior water, so that uniform and zonal fields pass.

**Not fixed, and stated as assumptions** in docs/netcdf.md, because a correct file can have the same bytes:

- Without a bathymetry, a plateau of -1 looks like water under sea ice. Refusing every plateau would refuse most polar surface temperatures.
- A trailing mean with mid-month stamps, and without bounds or history, looks like monthly means. Requiring a key would undo the default for ordinary files.

## A plateau with a step at its rim

Land of -1 in water of 20 °C does carry evidence: no ocean has a plateau whose rim is a step of 21 K. `find_fill_patch` requests the key for a negative plateau of an initial
temperature that lies over 5 K below most of its rim.

**Rejected.** Any plateau: a warm block is a common idealized start. Forcing too: a surface temperature may be that of ice, and the job's land is checked anyway.

A later review, by a model, showed that -1.8 and 1 °C still passed in water of 22 °C, as did one row. Any plateau under 5 °C, and one row, now need the key if the step exceeds 10 K.

The step of 10 K now also suffices in a level with missing values.

**A failed attempt.** The limit of 5 °C was dropped, to find land after `cdo setmisstoc,10`. That refused real files ([input-1157](input-1157-filled-levitus-needs-a-key.md)), and was undone.

**No fix for the rest.** Each has a correct file with the same bytes, which 0.5.0 read correctly and which a key would stop:

| Land of | Equals |
|---|---|
| -1 °C beside water of 2 °C, or any smaller step | Polar water under ice, or a mixed patch in a rounded analysis |
| Any value in uniform water, or above the water around it | The block of an idealized experiment |
| A plateau that adjoins missing values | A frozen bay |

With a bathymetry, the test of the job's land applies to them.

**Test.** `test_patch_of_one_value_with_a_step_at_its_rim_needs_a_key`, `test_plateau_far_below_varying_water_needs_a_key` and `test_patch_that_may_be_water_is_data` in `tests/netcdf/test_land_values.py`.
