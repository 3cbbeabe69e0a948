# A land_value of 50 °C counts as possible ice

**Found by** an independent test of the fix of [wrong-1155](wrong-1155-frozen-fjord-gets-another-sea.md), run by a model. No release had it.

**Symptom.** A file with `land_value = 50` or `-9.99` was refused, since an enclosed cell might be frozen.

**Cause.** The rule looked only at the latitude.

**Fix.** The value must also lie within 2 K of 0 °C.

**Test.** `test_land_value_far_from_freezing_is_no_ice`.
