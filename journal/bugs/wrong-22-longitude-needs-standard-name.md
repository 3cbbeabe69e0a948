# A region lost its western part if the longitude had only units

**Found by** an independent test of the clients, run by a model. `[-30, 30]` on a coordinate from 0 to 350 `degrees_east`
selected 0 to 30.

**Cause.** Only the optional `standard_name` identified a longitude, although CF does so by the units.

**Fix.** The CF units identify it too. A range that lies within such a coordinate's values is taken literally as before, so an
axis that includes both 0 and 360 keeps working. To read means and snapshots, `select_planned_region` uses whichever rule gives
the run's stored boxes, and fails if neither does; otherwise the sums of earlier runs would be misread.

**Cost.** `fetch --chain` refuses to join an affected earlier run with a new continuation, since their regions differ.

**Tests.** `test_units_identify_a_longitude` in `tests/runs/test_output_periods.py`, and `src/scheme/output/region_test.cpp`.
