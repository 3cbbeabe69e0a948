# loss-12: two clusters merge

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** Another cluster's data directory deleted a complete run. After all nodes had started on empty directories,
their intact ones were retired as they returned, and the log told the operator to empty them. A started backup joined its
original and took over its deletions.

**Cause.** The credentials were the only proof of membership, and they are not part of the data.

**Fix.** A cluster's identity is a set of disk IDs that contains its founder's. Every message has its hash. With another
hash, only a table pull passes, which compares the sets before it merges anything. An upgraded directory takes all disk IDs of
its roster, and intersecting sets unite, so the upgrade needs no agreement and tolerates absent nodes. A node takes an identity only
from the reply to its own pull. A node that is alone and has no run gives up its identity, so a reinstalled only seed still rejoins.

A node that has met another cluster in the last 30 s answers 503 if it has not joined, has no run, or has more foreign seeds
than seeds in its roster. A backup has the original's identity, so `cluster up` refuses to move the ports of a directory while
a node of a directory with the same certificate runs. The runbook has a backup and restore procedure.

**Rejected.** A random ID at the upgrade splits the cluster. Exiting on a mismatch lets one foreign node stop all
others. "The rosters share a disk ID" needs no stored row, but an empty node that asks seeds of both clusters enters both rosters.

**Cost.** 9 bytes per message, and in an upgraded cluster 8 bytes per disk in each table pull. Two clusters that were
founded by mistake no longer merge: the nodes of one must join with empty directories.

**Tests.** `tests/cluster/test_cluster_identity.py`, `tests/cluster/test_backup.py`, which runs the runbook's text, and
`tests/upgrade/test_format_upgrade.py`.

**Further forms,** found by an independent test of this fix, run by a model, and tested in the same files:

- After a log rotation, `cluster up` missed the running original. It now also accepts a suffix of the log's name, and reads `--config`.
- An empty node joined a foreign seed that answered first. A node that reports a conflict now admits no empty node, which also
  delays the joins of a cluster without runs.
- The runbook's second backup overwrote the first, and its commands included `lost+found`, which only root can read.

## Nodes that have lost or changed something

The same tests left four forms. `tests/cluster/test_cluster_identity.py` and `tests/cluster/test_data_directories.py` show their fixes.

| Form | Fix | Cost |
|---|---|---|
| A directory without its `cluster` row joined any cluster. | It joins only a cluster whose roster has one of the disk IDs in its intact rows. | None. |
| An empty node joined a foreign seed. | Every node keeps the identity and some members in `CONFIG.members`. With an empty disk, it joins another cluster only once those have answered, or if none of them is its seed any more. | To abandon a cluster with absent members, delete that file on every host. |
| A backup that was started by hand joined its original. | A node whose address has changed first asks its former address and members, before it stores or merges anything. It exits with 3 if its original answers, or if its cluster knows a later start of any member and has none of its seeds. | Up to 3 s at that start. A moved node that has missed a start needs a member among its seeds. |
| A start without the mount retired the intact disk. | `CONFIG.mount` names the mount point, and a node does not start while that is not one, unless its directory has the random ID of its last start. | To go on without a lost file system, delete that file. Two small files are written at each start. |

An independent test of these fixes, run by a model, found four defects. `tests/cluster/test_data_directories.py` has a test of each.

- The probe refused every moved node without a member among its seeds. That stopped a rolling change of all addresses, and a node whose
  port `cluster up` had replaced. It now needs the later start as evidence: a backup is made while its original is stopped.
- Any metadata file skipped the mount check, also an earlier copy under the mount point. The start ID tells that from data that was moved there.
- A retired directory that returned took its replacement's disk ID. Under that ID it held no record, so when all holders of a run did so,
  they erased its last copies. That mechanism is removed: a returning node cannot know whether the other holders are about to be retired too.
- The retired directories could then still not be restored together, since gossip had told some of them of the others' retirement before their own.
  Rumors and table pulls now name the recipient's retired disks, and it stops before it merges anything.

The next independent test, run by a model, found four more.

- The backup of a node that had been down since joined its original, because only a later start of that node counted. That of any member now does.
  When `cluster up` replaces the port of a founder that is its own only seed, it adds the other seeds.
- On a full disk, the start ID was not written, so data that was then moved off the mount was refused. The write now draws on the space reserve.
  If that is exhausted too, the refusal remains, and names the file to delete. A start also removes the temporary files of an interrupted one.
- The runbook's recovery discarded later runs, and failed for directories that were retired one at a time. It now archives all present directories
  before it erases any, reads such directories one at a time, and returns to the archives. `tests/cluster/test_backup.py` runs its text.

A review, run by a model, showed that a wrong, empty `data_directory` differs from a replaced disk: `CONFIG.mount` names the former path, but the check
ignored a record of another path. A node now refuses a changed directory without metadata while the former one has the ID of its last start.
**Cost.** Both files are now written on the root file system too. To replace a readable disk by one at another path, delete `CONFIG.mount`.
**Tests.** `test_node_does_not_start_with_a_wrong_empty_data_directory` and `test_node_starts_after_an_intended_change_of_data_directory`.

**What remains.**

- Part of a backup runs while the whole original is stopped, and then the original of an absent node starts. The backup's nodes
  have merely moved, as far as they can tell, and that node has the name, disk ID and address of their absent member. Its later rows are
  what a cluster with old disks must merge. An original that is paused during the probe is the same case. The original's roster does have a start that the
  backup's node never made. Repeating the probe at the first contact with each absent member would find it, but could refuse a moved old disk, and needs
  a stored row to outlast a restart. That was not built.
- A host that has never been a member joins the seed that its configuration names, foreign or not. It has nothing to compare, and no data.
  Waiting for its other seeds would block every join while one is dead.
- A start with an empty directory equals the replacement of the disk if the path is unchanged and mounted, the former directory is not readable at its path,
  or `CONFIG.mount` is missing, as before the first start of this release. It retires the intact directory. The attempt to reuse it lost data, as above.
- Directories that were retired at different times cannot start together: the later ones have stored the retirement of the earlier ones, and ignoring
  that is the reuse that lost data. A run that needs files of several of them cannot be fetched.

`tests/known_issues/test_cluster_identity.py` shows all four.

An independent test of the check for copies, run by a model, found that it refused a local node whose port `cluster up` had replaced, if its other
seeds were removed. That command now adds the usual seeds to any node that it moves (`test_port_is_replaced_although_the_other_seeds_were_removed`).

**Superseded** by [explicit founding and recovery](../founding-and-recovery.md), which replaced these mechanisms and their tests.

## `delete` in the copy of a local cluster deletes the original's run

**Found by** an independent test of earlier leads, run by a model.

**Symptom.** `cluster up` refused the documented copy, and the script's next `delete`, with the copy's `client.toml`, succeeded on the original.

**Cause.** That file has the original's addresses, token and cluster ID until the recovery.

**Fix.** Both clients refuse a configuration if every `node-*/data` beside it has `needs_recovery`. One marker is not enough, since a recovery leaves it in the nodes that it omits.

**Still open.** A raw clone without the marker.

**Test.** `test_configuration_in_a_backup_does_not_address_the_original`.
