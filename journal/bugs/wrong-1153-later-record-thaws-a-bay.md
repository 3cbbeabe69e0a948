# A later record changes a frozen bay

**Found by** an independent test of [input-311's fix for a series](input-311-coastal-land-is-a-flux-of-zero.md), run by a model. It was never released.

**Symptom.** With `land_value = 0`, a bay at 0 °C had 0.4 °C throughout January, because the water beside it had 0.6 °C on 31 March.

**Cause.** A constant cell that was implausible in any record was land in all.

**Fix.** That rule is undone. Each record is judged alone.

**Cost.** input-311 is open for series again.

**Test.** `test_later_record_does_not_thaw_a_frozen_bay` in `tests/netcdf/test_land_values.py`.
