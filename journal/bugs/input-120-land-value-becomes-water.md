# `land_value = 0` turns land into water at 0 °C

**Found by** an independent test of NetCDF inputs, run by a model.

**Symptom.** With a true `land_value = 0`, all land of an initial temperature became water, a wider coast gave a surface temperature of 0 for 25 °C,
and a coastal flux was -50 for -200 W/m².

**Cause.** Every wet cell whose masked mean was missing got its unmasked mean back, and without another input that marks land every cell was wet.

**Fix.** `LandValueLocator` restores the value only on evidence: in the job's open water, in a coastal cell that continues a patch of it there, or in
a flux record without any other value. Other cells stay missing, so `max_dry_fraction` and `allow_missing` apply. A restored temperature must agree
with its neighbours, and a three-dimensional one needs another value below it. The key is refused if no other input marks land.

**Rejected.** Leaving every coastal cell missing: the zeros of a solar flux at night would then count as gaps. Refusing the key for every initial
temperature: with a bathymetry of the same coast, 0.5.0 read it correctly.

**Cost.** A true zero flux in a lone coastal cell becomes the nearest value. A flux or current whose file has land two or more cells into the job's
open water is still 0 there, as the key states.

**Test.** `tests/netcdf/test_land_values.py`.
