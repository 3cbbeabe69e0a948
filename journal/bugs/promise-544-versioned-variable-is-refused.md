# A packaged library is refused for a versioned variable

**Found by** an independent review of the fixes of models, run by a model.

**Symptom.** A library with `step@@OCEAN_1`, which gave the right value, was refused.

**Cause.** The check of [wrong-27](wrong-27-libc-symbols.md) ignored symbol versions. libc's symbol has another version, and so does not match such a reference.

**Fix.** Only unversioned references count for a packaged variable.

**Test.** `BundleBuilderTest.RefusesPackagedVariableOfTheModelUnlessItHasAVersion`.
