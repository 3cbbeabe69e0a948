# A packaged variable that only the model reads is still replaced

**Found by** an independent review of the fixes of models, run by a model.

**Symptom.** A conda library's `gamma = 1.4` gave 7.87e19 in the plug-in.

**Cause.** The check of [wrong-27](wrong-27-libc-symbols.md) required a reference from the defining library.

**Fix.** Any unversioned reference counts, from the model's libraries or a packaged one.

**Test.** `BundleBuilderTest.RefusesPackagedVariableOfTheModelUnlessItHasAVersion`.
