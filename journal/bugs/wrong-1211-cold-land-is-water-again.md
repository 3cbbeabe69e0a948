# Land beside cold water is 0 °C again

**Found by** an independent test of NetCDF inputs on real files, run by a model.

**Symptom.** 20 of 500 regions became worse, by up to 2.98 K.

**Cause.** A zero was plausible within 2 K instead of 0.5 K. That was part of the attempt for [wrong-1155](wrong-1155-frozen-fjord-gets-another-sea.md), which was never released.

**Fix.** The attempt is undone. No test was added for the removed code.
