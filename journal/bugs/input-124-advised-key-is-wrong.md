# The advised key gives a wrong result

**Found by** an independent test of NetCDF inputs, run by a model.

**Symptom.** `repeat = true` put the January of an `ncra` climatology in July. `era5-monthly-flux` made monthly means of hourly energies 24 times too
small. `max_gap_days` made monthly means in an hourly series 15 days early.

**Cause.** The rules ignored NCO's averaging of stamps, offered ERA5's period for any monthly flux, and chose one reading from the median spacing.

**Fix.** With such a mean in the history, stamps must follow the lengths of their months, which a shift by half a year breaks by over 2 days. ERA5's
implied period and sign are neither offered nor applied against the stamps, history or attributes. Sparse records must be unambiguous at their own
spacing, and keys that use the median spacing are refused with them.

**Rejected.** Refusing every strided `ncra`: an odd number of years is right. Testing each file's spacing: `cdo mergetime` and files of one record
hide it.

**Cost.** A climatology from `ncra` that is not monthly must start in January, or have its axis set. A mean of ERA5 that has lost its history and
attributes, with stamps on day 1, equals the real product.

**Test.** `tests/netcdf/test_safe_advice.py` follows every offered line.
