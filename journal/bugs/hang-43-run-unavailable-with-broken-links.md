# Submissions get 503 with one of seven nodes absent

**Found by** simulator seed 97007992, at 906f353 and c0cceca.

**Symptom.** Several links are broken, and one node receives nothing. A submission gets 503 for the simulator's 300 s: "too few of
its 8 record holders answered".

**Cause,** from the seed's event log at 906f353:

1. The cluster has seven nodes in domains of 3, 2, 1 and 1, so a record has six holders: 2, 2, 1 and 1.
2. The cut-off node gets a new disk, which is the "eighth holder". All nodes restart before the roster with that disk has settled.
3. From then on the other six grant the ballots, over a relay where a link is broken. None of them has caught up.
4. With an unsettled voter, `Quorum` bounds all possible groups at once. It combines the largest group, of six, with the smallest
   domains, of 3, 1, 1 and 1. Three holders could then share a domain and have old disks together, so the quorum is not met.

No real group has that shape, so the refusal is safe but unnecessary. Settling needs the same quorum, and so never ends it.

**Wrong guesses.** The broken links play no part. We then took it for [hang-15](hang-15-dead-holders-dropped.md), but a scripted
restart of the same nodes, without the new disk, accepts submissions.

A second cause shows in a domain of one node: its old and its new disk count as two missing voters of one group.

**Open: built and withdrawn.** c7932fa6 checked each possible roster with its own group size, and counted missing voters by name. It passed the scripted case for a domain of each size, the simulator, and a
comparison with the real group of every roster of eight nodes. It was withdrawn because the quorum then accepts answers that it refuses today, and a 503 loses nothing. This is a choice, not an argument that no safe fix exists.

**Test.** A seed does not survive a change of the protocol, so `FullRestartBeforeANewDiskHasSettledBlocksNoSubmission` scripts
steps 1 and 2, without any broken link.
