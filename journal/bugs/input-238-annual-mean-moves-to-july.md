# An annual mean from `ncwa` starts in July

**Found by** an independent test of the fixes of NetCDF inputs, run by a model.

**Symptom.** `ncwa -a TIME` of a climatology started on 1 July without a key, where 0.5.0 started on 1 January. Its request identity and data sets
changed.

**Cause.** Since input-121 an unnamed scalar time dates the variable, and an only stamp on a cyclic axis needs no key.

**Fix.** A scalar time of year that the variable does not name gives no date by itself. A declared mean at mid-year, without a selection in the
history, is that of the whole cycle and has none, as in 0.5.0. Any other needs a time key or `start_date`.

**Rejected.** A key for the annual mean too: it has one reading.

**Cost.** A month that `ncwa` extracted from a climatology needs a key.

**Test.** `test_unnamed_time_of_year_gives_no_date_without_a_key` in `tests/netcdf/test_declared_inputs.py`.
