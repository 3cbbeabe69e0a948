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

A second cause showed in a domain of one node: its old and its new disk counted as two missing voters of one group.

**Fix.** `Quorum` enumerates the domain sizes of the possible rosters, and checks each with its own group size. It counts missing voters by name.

**Why that is safe.** The condition on a group is unchanged; only groups that no roster has are dropped. `compute_margin` needs a lower bound on a roster's domain sizes, and its exact sizes are one.
Every roster has the stable voters and some of the others, so its sizes are in the enumeration. No roster has two disks of one name.

**Cost.** Up to 16 checks instead of one while a roster is unsettled. Beyond 16 combinations, which takes at least five unsettled nodes, the former bounds apply.

**Tests.** A seed does not survive a change of the protocol, so `UnsettledDiskTest` scripts steps 1 and 2 for a domain of each size.
`QuorumTest.OldDisksOfOneDomainOutvoteNoGroupOfAnUnsettledRoster` compares the rule with the real group of every roster, for every set of answers.
