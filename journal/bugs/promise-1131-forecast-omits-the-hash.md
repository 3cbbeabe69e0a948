# The forecast omits the hash after each task

**Found by** an independent test of the fix of [wrong-720](wrong-720-corrupt-unpacked-bundle.md), run by a model. No release has it.

**Symptom.** 300 slices of 10 ms, with a file of 600 MB, were expected to take 4.5 s, and took 22 s.

**Cause.** The sample of the solvers made no hash.

**Fix.** The time of a fine solve, or of a launch, includes one. The forecast still treats it as work that a gang divides, and omits it for coarse solves. That matters only for tasks that are about as short as the hash.

**Test.** `test_forecast_includes_the_hash_after_each_solve`.
