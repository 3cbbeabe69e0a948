# `serial` discards its solve for a copied Zarr destination

**Found by** an independent test of the fix of loss-164, run by a model. It was never released.

**Symptom.** After `cp -r` of a result, `serial` of another job into the copy solved everything and then refused it.

**Cause.** A chunk that was newer than `.zmetadata` counted as modified unless the new result had its bytes, which is known only after the solve.

**Fix.** `.zmetadata` has a digest of all chunks, which is checked before the solve, and again only if a chunk has been written since. Delivered results and those of 0.5.0 have none, so their times decide, also before the solve.

**Cost.** Each chunk is hashed, and replacing a result reads it once. A copy of a result without a digest may be refused.

**Test.** `test_only_unchanged_zarr_chunks_are_replaced` in `tests/cli/test_kept_results.py`.
