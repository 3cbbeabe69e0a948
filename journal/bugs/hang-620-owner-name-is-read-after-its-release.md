# A slice reads its owner's name after that was freed

**Found by** AddressSanitizer, in `test_crashing_and_hanging_models_fail_only_their_runs`. It was never seen in a normal build.

**Cause.** `Slice::advance` kept a reference into the run's cache of placements. A repeated failure changes the roster within that call, and the new checks of disk space then rebuild the cache.

**Fix.** `Run` returns the names of a slice's nodes by value, so no caller can keep such a reference.

**Test.** That test, in `scripts/sanitize`.
