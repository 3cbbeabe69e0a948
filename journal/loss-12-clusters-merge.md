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

**Limits.** Damage that destroys the `cluster` row lets that node join any cluster. A node with an empty directory that
reaches its running cluster still retires its former disk, since that is how a disk is replaced. A backup that is started
by hand beside its original is not detected.

**Tests.** `tests/test_cluster_identity.py`, `tests/test_backup.py`, which runs the runbook's text, and
`tests/upgrade/test_format_upgrade.py`.

**Further forms,** found by an independent test of this fix, run by a model, and tested in the same files:

- After a log rotation, `cluster up` missed the running original. It now also accepts a suffix of the log's name, and reads `--config`.
- An empty node joined a foreign seed that answered first. A node that reports a conflict now admits no empty node, which also
  delays the joins of a cluster without runs. A foreign seed that has met no other node yet still admits one
  (`tests/known_issues/test_cluster_identity.py`): the empty node has nothing to compare its identity with.
- The runbook's second backup overwrote the first, and its commands included `lost+found`, which only root can read.
