# A cut-off coastal cell stops a job

**Found by** an independent test of NetCDF inputs on real files, run by a model.

**Symptom.** 22 of 500 regions with `land_value` were refused, as for a corner of the North Sea.

**Cause.** Latitude alone decided that a separate cell may be frozen. That was part of the attempt for [wrong-1155](wrong-1155-frozen-fjord-gets-another-sea.md), which was never released.

**Fix.** The attempt is undone. No test was added for the removed code.
