# hang-18: a healthy gang was discarded

**Found by.** Independent tests of gangs and of limits, each run by a model.

**Symptom.** A slice with `[output]` lost its gang of 16 after 540 s, and was then solved on one slot. So was a slice
with over 64 MiB of float32 diagnostics in one tile.

**Cause.** When a stalled slice moved, its former owner stopped renewing the gang's request. A member sends
diagnostics as float64, but a frame was limited to their packed size.

**Fix.** The former owner keeps its request for as long as its hedge, until the slice is saved. The first attempt
changed only `may_start` and failed: the rule that keeps a substitute from the gang also applied to the former owner.
A frame may have twice the size of a blob.

**Cost.** A hung gang keeps its slots until the substitute has saved the slice or another task reclaims them.

**Test.** `test_gang_on_one_node_continues_after_its_slice_has_stalled` and
`test_one_tile_may_hold_all_float32_diagnostics`.
