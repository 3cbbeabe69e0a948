# Three faults that the guarantees exclude

Silent rollbacks in two failure domains, a raw clone of a cluster's disks, and bit flips in memory appeared to have no fix.
A model that wrote none of the code tried to refute that. **All three stand as assumptions.** Some forms of the first two
can be detected, so "no fix" is true of block-level snapshots, not of every copy.

## Rollbacks in two domains

| Attempt | Result |
|---|---|
| Larger quorums | Of three domains, two must be able to acknowledge a run while the third is down. If those two then roll back, no byte of the run exists anywhere, and the three disks equal those of a cluster that never got it. No protocol can tell. With five domains, a write quorum of four would survive it, but not two domains that are down. |
| A restarted node waits for every holder | It closes the form in which a node with the later state still exists and is down. It does nothing for the form above. One machine that fails to boot after a power cut would block every run until `cluster recover`, which loses the same runs. It was [rejected before](bugs/loss-9-old-disks-of-one-domain.md), and `recover` does not change that. |
| A counter outside the data directory | A snapshot of the machine includes it. |
| A hardware counter, or a hypervisor's generation ID | It would work where it exists, but the nodes must run without either. |
| Compare the last write's time with the clock | A power cut at the time of the snapshot gives the same gap. |
| Clients present the latest version that they have seen | The client that submitted the run could get an error instead of 404. Any other client could not, and the run is still lost. |

## A raw clone

| Attempt | Result |
|---|---|
| Store the metadata file's inode number and birth time | Tried with `stat` on ext4. `cp -a` to a new path changed both. `tar -x` over the file reused the inode number, and changed the birth time. `cp -a` over the file changed neither, and a block-level copy has the same inode by construction. So it would expose most file-level clones and restores, but every move of a data directory would need a confirmation. It is a guess about one more trigger, and was not built. |
| Bind a disk to its address or machine ID | An image includes the machine ID, and a node that has moved has a new address too. A confirmed move turns the assumption into "no clone is confirmed as a move". |
| Exchange a new secret with the peers at every start | A clone of a node that has not started since has its latest secret. While that node is down, the clone is that node in every byte that it stores or sends. |

`cluster up` refuses a `cp -a` copy of a running local cluster, also with one of the original's three nodes down. Until the copy is recovered and started,
its `client.toml` still names the original's ports: a `delete` through it deleted the original's run, as it did at 906f353.

## Bit flips in memory

| Attempt | Result |
|---|---|
| Checksums on values in memory | A bit can flip before the checksum is computed, or between its check and the use. |
| Solve each slice twice, on two nodes | It covers states, at a work ratio of 2 or more. It covers neither a node's decisions nor the client that reads the job and writes the file. |
| Replies that several nodes sign | A Byzantine quorum needs four domains, and the client's memory remains. |

The assumption must therefore include workers and clients. `verify --recompute` detects a flip in a solve afterwards.
A bit that flipped *on disk* in format 1 is a different case: the other holders' rows could outvote it, so it stays a known issue.

## Documented procedures

| Procedure | Does it lead to one of the three? |
|---|---|
| Backup | No. Each archive gets `needs_recovery`. |
| Restore | No. The marker is created before anything is erased and is kept, so a reboot at any step starts nothing. The archives of the replaced directories have it too. |
| Copy of a local cluster; snapshot of a disk or machine | No, if the operator adds the marker as told. |
| First installation | No. The founding directory is deleted once it is unpacked, and `--keep-old-files` refuses to overwrite a node's metadata. |
| Replacing a disk, recovery, `--merge` | No. A former directory is retired, or has the former cluster ID. |
| Upgrade | No. But going back to an earlier release is not documented, and its only means is to start that release on a backup. It knows no marker, so that is a rollback of every domain. |
