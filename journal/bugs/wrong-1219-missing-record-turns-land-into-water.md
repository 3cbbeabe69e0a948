# One record with missing land changes the others

**Found by** an independent test of NetCDF inputs on real files, run by a model.

**Symptom.** Land became a flux of 0, and the result was 4.53 K off.

**Cause.** A missing value counted as evidence of water. That was part of the attempt for [wrong-1154](wrong-1154-dark-sea-gets-sunlight.md) and [input-232](input-232-land-value-loses-night-in-bays.md), which was never released.

**Fix.** The attempt is undone. No test was added for the removed code.
