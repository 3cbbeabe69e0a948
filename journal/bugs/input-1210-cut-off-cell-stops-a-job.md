# A cut-off coastal cell stops a job

**Found by** an independent test of NetCDF inputs on real files, run by a model.

**Symptom.** 22 of 500 regions with `land_value` were refused, as for a corner of the North Sea.

**Cause.** Latitude alone decided that a separate cell may be frozen. That was part of the attempt for [wrong-1155](wrong-1155-frozen-fjord-gets-another-sea.md), which was never released.

**Fix.** The attempt is undone. No test was added for the removed code.

**Later.** The fix of wrong-1155 refuses such a record again, but only if no other cell of it shows land. The refusal names the two keys, since a frozen sea and one that the file lacks have equal bytes.
