# A lagoon that freezes stops a job

**Found by** an independent test of NetCDF inputs on real files, run by a model.

**Symptom.** 23 of 44 coasts with generated ice were refused.

**Cause.** A separate sea of zeros was refused in any record. That was part of the attempt for [wrong-1155](wrong-1155-frozen-fjord-gets-another-sea.md), which was never released.

**Fix.** The attempt is undone. No test was added for the removed code.
