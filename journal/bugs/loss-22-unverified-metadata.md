# loss-22: metadata without a checksum is trusted, and an upgrade fails unfinished runs

**Found by** a review of [metadata-checksums](../metadata-checksums.md) and [stored-runs](../stored-runs.md), by a model.

## A bit that flipped in format 1

**Symptom.** One bit turns `state = complete` into `cancelled`, or into a tombstone. After the migration, that row could supersede the
other nodes' intact ones.

**Cause.** Format 1 has no checksums, and the migration checked only SQLite's structure.

**Fix.** The migration uses the redundancy that the rows have. A catalog entry must have its key's run ID, a tombstone has an outcome, and
the entry and the record agree if they have one version. Otherwise both rows are dropped, and the node catches up as after any damage.

**Cost.** None.

**What remains.** Most bits, such as those of a job's parameters or a version number, occur once on a disk, so the flipped file is one that the release
could have written. A vote among the holders could decide some of them, but would make the first start wait for all nodes. It was not built.

**Test.** `test_flipped_outcome_bit_of_format_1_does_not_spread` in `tests/upgrade/test_format_upgrade.py`.
`tests/known_issues/test_stored_formats.py` shows the remainder.

## A bit that flips in memory

A value can flip between its last check and its use, or before its checksum is computed, so checksums in memory only narrow the window. Closing it takes
answers that several nodes compute and the client compares, which is a protocol for Byzantine faults. The guarantees assume honest nodes.
`tests/known_issues/test_stored_formats.py` flips a bit in a node's heap.

## Unfinished runs

A build whose model IDs omitted the scheme and coarse versions resumed the 15 unfinished runs of the archives of 0dc9f34 and 156272f.
Eight completed with their release's bits. Six completed with other bits, which breaks guarantee 4, and one failed as `nondeterministic_model`. So the check stays.
The eight include both sequential runs, which an exception might admit; but one fixture does not show that a method's stored logs mean the same in another
scheme. A full fix must keep every earlier scheme and coarse solver.

**Later.** [restart-files](../restart-files.md) describes what became of the unfinished runs.
