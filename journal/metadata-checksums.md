# Corrupt metadata

## Problem

Blobs were verified on every use, but metadata was trusted. On six real nodes, one flipped bit in one node's
SQLite file labelled 4 of 6 slices complete, deleted a finished run everywhere, or spread a false
certificate. The merge rules made it worse: a tombstone or an outcome supersedes every other summary, so a
corrupt value wins.

## Detection

Compared by argument.

| Option | Verdict |
|---|---|
| `PRAGMA integrity_check` | Kept for the structure. It does not look at values. |
| A checksum for each page | Misses a stale page, and one bad bit would cost a page of rows. |
| A checksum for each value | Misses a changed key, and a missing or stale row. |
| **A checksum of key and value, and their sum in the same transaction** | Chosen. A commit reads the old checksums and writes one more page. |
| Rows in a hash chain | Every update would rewrite the later rows. |

A single bit turns a key's type from BLOB into TEXT. Its bytes and checksum still match, but no lookup finds
it, so types are checked too. A single bit also turns format version 2 into 0 or 3. Checksums are seeded
with the version, so one intact row tells a damaged header from a later format.

## Recovery

| Option | Verdict |
|---|---|
| Refuse to start | Safe, but the node is lost until an operator comes. |
| Discard all metadata | Safe, but one bit on each of three nodes would lose a run of which every row still exists. |
| **Keep the intact rows, and forget having joined** | Chosen. Each row was once true, so this is an old disk, which the protocol tolerates. |

Only the settled roster depends on other rows: it promises a whole catalog. It is ignored without `join`.

Our first plan kept blobs only after detected damage. But SQLite silently ends a damaged log at its last
intact commit, and a deleted file looks new, so pins can vanish with no damage to detect. Every start now
keeps its unpinned blobs until the node has caught up and the holders have stopped claiming them.

## Results

```sh
python3 -m tests.history local history.jsonl --corruptions 100 --nodes 5 --analysts 2 --readers 1 \
  --slices 8 --seed S    # S = 1 to 10
```

These 1,000 corruptions under load gave no violation of any check, which includes wrong answers, lost runs
and failed runs, and every damaged node joined again by itself.

Not covered: a bit that flipped in a version 1 row before the migration, and bits that flip in memory.
