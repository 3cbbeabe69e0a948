# Seasonal gaps become a flux of 0

**Found by** an independent test of NetCDF inputs on real files, run by a model.

**Symptom.** 58 of 600 regions had a larger error, by up to 1.8 K in the three that were reported.

**Cause.** A gap in some months counted as night, as did any small polar flux. That was part of the attempt for [wrong-1154](wrong-1154-dark-sea-gets-sunlight.md) and [input-232](input-232-land-value-loses-night-in-bays.md), which was never released.

**Fix.** The attempt is undone. No test was added for the removed code.
