# `era5-monthly-flux` is offered for a `ymonmean` of hourly energies

**Found by** an independent test of the fixes of NetCDF inputs, run by a model.

**Symptom.** The offered key gave 4.17 for 100 W/m².

**Cause.** `find_monthly_resampling` knew `monmean`, but not `ymonmean`.

**Fix.** After `ymonmean`, `ymonavg` or `ymonsum` the key is not offered, and needs `period_s`, unless `GRIB_stepType = "avgad"` shows the monthly
product.

**Cost.** A `ymonmean` of the monthly product that has lost that attribute needs `period_s = 86400`.

**Test.** `test_monthly_mean_of_hourly_energies_is_no_product_of_era5[ymonmean]` in `tests/netcdf/test_safe_advice.py`.
