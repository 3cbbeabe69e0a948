# loss-22: metadata without a checksum is trusted, and an upgrade fails unfinished runs

**Found by** a review of [metadata-checksums](../metadata-checksums.md) and [stored-runs](../stored-runs.md), by a model.

## A bit that flipped in format 1

**Symptom.** One bit turns `state = complete` into `cancelled`, or into a tombstone. After the migration, that row could supersede the
other nodes' intact ones.

**Cause.** Format 1 has no checksums, and the migration checked only SQLite's structure.

**Fix.** The migration uses the redundancy that the rows have. A catalog entry must have its key's run ID, a tombstone has an outcome, and
the entry and the record agree if they have one version. Otherwise both rows are dropped, and the node catches up as after any damage.

**Cost.** None.

**The other bits.** Most bits, such as those of a job's parameters or a certificate, occur once on a disk, so the flipped file is one that the release
could have written. A vote was first rejected because it seemed to need all nodes. That was wrong: two disks do not get the same flip, so one
equal copy confirms a row, and only a disagreement needs a third holder.

| Option | Why not |
|---|---|
| Compare hashes in every record sync | A permanent cost for one migration, and the flipped holder could answer before it is outvoted |
| Drop every row that no second disk has | Safe only once all nodes have answered, since a row on an absent majority was acknowledged |
| Withhold each migrated record until its parts are elected (chosen) | Costs one call per holder and record, once |

Catalog entries spread by gossip before any vote. A flipped high bit of a version would name a register that nobody has. An entry is
therefore kept only where the same disk's record equals it.

**What cannot be fixed.** Take a row with one copy, and the same disk with one bit of it flipped into another valid value. Some fault-free history
writes the second disk, and nothing else in the cluster differs, so no algorithm can tell the two apart. With two copies that disagree, the two
histories "A flipped" and "B flipped" give the same disks. Both cases are now an assumption in docs/guarantees.md. So is a disk that a release of formats 2 to 4
migrated: it gave the flipped row a valid checksum, its record syncs may have copied the row to the other holders, and nothing marks the disk.

**Other rows.** `cluster recover` holds the same election. Roster rows get none: each node publishes its own entry again, the sets of disk IDs merge by union,
and a row whose name differs from its key is dropped. A flipped pin costs one copy, which is repaired. Slice logs are never replayed, since their scheme is gone.

**A wrong first version.** An unverified record refused all calls, so `list` showed `unavailable` for a second after `cluster up`. It now defers them.

**Test.** `test_flipped_outcome_bit_of_format_1_does_not_spread` in `tests/upgrade/test_format_upgrade.py`, and
`test_bit_of_format_1_that_contradicts_no_other_row_changes_no_answer`, which flips a different row on each of three disks.
`test_random_bits_of_one_disk_of_format_1_change_no_answer` flips one bit in half of all rows.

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
