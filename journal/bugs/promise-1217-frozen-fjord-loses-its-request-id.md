# A frozen fjord loses its request ID

**Found by** an independent test of NetCDF inputs on real files, run by a model.

**Symptom.** A job of an unreleased build was another job, with the same result.

**Cause.** Cells that had been missing were stored as 0. That was part of the attempt for [wrong-1155](wrong-1155-frozen-fjord-gets-another-sea.md), which was never released.

**Fix.** The attempt is undone. No test was added for the removed code.

**Remains.** Such a job of 0.5.0, which stored those zeros, is refused as another job. That is a form of input-232.
