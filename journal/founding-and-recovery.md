# Founding and recovery are commands

## The problem

A daemon guessed two things. It founded a cluster if its seeds and former members all answered that they were empty
([loss-18](bugs/loss-18-second-founding.md)). It recognized its cluster by intersecting sets of disk IDs, and a backup by comparing start numbers
([loss-12](bugs/loss-12-clusters-merge.md)). Each series of patches left a form: reinstalled seeds forgot every run, a new host joined a foreign seed,
a backup took over its original's deletions, and directories that were retired at different times could not be read together. The only way past a lost
majority was to remove it, which gave two outcomes if it was merely cut off.

## Founding

A node joins only the `cluster_id` of its configuration. That alone does not say who may start first.

| Option | Verdict |
|---|---|
| The first seed founds the configured ID if its disk is empty | Worse than before: reinstalled seeds found a second cluster with the *same* ID. |
| The configuration lists the first members, and all must be empty | The same guess with a longer list. Later members are not in it. |
| A token file beside the configuration | A reinstallation deploys it again. |
| A request to running nodes | It leaves nothing that could be used twice. But the configurations are deployed before the ID exists, so each node would have to write its own, which systemd makes read-only, and a host that is down misses it. |
| **`cluster create` writes the first seed's data directory** | Chosen. It has two rows and no disk ID. A lost disk loses the right to found with it. |

A kept copy of that directory is a raw clone, so the command writes it in place only on the seed's own host, and never into a host directory that is
to be copied elsewhere. The first `cluster up` of four nodes takes 0.46 to 0.49 s, against 0.46 to 0.53 s at 906f353 (three alternating runs each).

`cluster up` must restart a node whose data is gone, even if that is every node. It then founds a cluster under a new ID, unless a
mount is missing or a member list names a node outside the directory. A directory that returns is then refused and intact, not retired.

**What stayed.** We expected to delete `CONFIG.members` and `CONFIG.mount`. The second only refuses a start on positive evidence, so it is unchanged. The first no longer decides a
founding or a move. It still keeps the old disk of a one-node cluster from serving alone after that cluster grew, which is a rollback in
a single domain. It also holds the ID if an upgraded node cannot write its configuration.

A first design sent a cluster whose metadata was damaged on every node to `recover`. `MetadataDamageTest` requires that this heals by itself, which had been a side effect of
founding. Such members now become ready once each has merged all others.

## The ID of an existing cluster

Nodes are upgraded separately, so a random ID would split the cluster. A hash of the certificate would admit a foreign directory, and changes with a rotation.
A cluster that format 4 founded has stored one disk ID, which becomes its ID. Older ones have only rosters, and a node that missed a join may lack the lowest
disk ID. Each node therefore takes its lowest, keeps the others as aliases, and adopts a lower one from a peer with a common alias. New and recovered clusters have no aliases.

## Recovery

| Option | Verdict |
|---|---|
| Give each disk the new ID, and merge at the first start | One command per host, but a second mode in the record protocol, and no report before the decision. |
| Copy all disks to one machine | Moves every result twice. |
| **Export inventories; every host computes the same plan** | Chosen. The plan is a pure function, which the simulator calls too. Each host reads all inventories, which suits tens of storage nodes. |

- The new ID hashes the inventories' random IDs, so a host that got other files ends up in another cluster.
- A plan applies only to the rows that were exported, and to a directory with that export's ID. Otherwise a second restore with the same files would roll the new cluster back under its own ID.
- An accepted register counts as decided, since the absent disks may have completed its quorum.
- Tombstones win within a cluster, but not over a descendant. Otherwise merging the replaced directories after a restore would delete the restored runs again.
- A run without a record stays in the catalog with a retired holder, so its request ID is not silently reused.
- A documented backup contains `needs_recovery`. A reboot between unpacking and recovering would otherwise be a silent rollback of every domain.

One run each, on a busy 32-core host with the files in the page cache. Afterwards, every run, or 20 of the 1,000, passed `verify`.

| Nodes kept | Runs x slices | Blobs hashed | Outputs without a copy | `recover` | `cluster up` |
|---|---|---|---|---|---|
| 2 of 3 | 1 x 4 | 6, 55 kB | 0 | 0.12 s | 0.15 s |
| 2 of 5 | 1 x 48 | 68, 1.1 GB | 1 | 0.53 s | 1.03 s |
| 18 of 48 | 10 x 64 | 3,309, 30 MB | 234 | 1.03 s | 0.58 s |
| 3 of 6 | 1,000 x 16 | 17,314, 20 MB | 3,322 | 2.67 s | 0.50 s |

## Clones

A new disk retires the former disk of its name, so a clone and its original retired each other. A member now admits a new disk at another address only once
it counts the holder as dead, and the newcomer has found that address silent. A clone with the original's advertised address would divert the
original's messages just by connecting, so the daemon first probes that address under a temporary one. That costs a handshake, or 3 s if a host cannot reach its own advertised address.

The first version let the later of two processes stop in every case. When a paused original returned after an empty clone had replaced it,
both stopped: one as the later process, and one as retired. A retired disk now has no claim, and the admitting member retires it in the same event.

## What has no fix

A raw clone whose original is down has exactly the files and messages of a node that has moved. The start numbers that exposed some such clones also refused
moved nodes, and are deleted. That case, rollbacks in two domains and bit flips in memory are [assumptions](../docs/guarantees.md#assumptions-of-all-guarantees).
