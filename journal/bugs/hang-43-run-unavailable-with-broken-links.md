# A submission got 503 with one of seven nodes cut off

**Found by** simulator seed 97007992, at 906f353 and c0cceca.

**Symptom.** Several links are broken, and one node receives nothing. A submission gets 503 for the simulator's 300 s: "too few of
its 8 record holders answered".

**Cause.** It is a form of [hang-15](hang-15-dead-holders-dropped.md). The seed's event log at 906f353 shows:

1. The cluster has seven nodes in domains of 3, 2, 1 and 1. The "eighth holder" is a former disk of the absent node.
2. All seven restart within one second, while one node of the second domain is cut off.
3. From then on the other six grant the ballots, over a relay where a link is broken. None of their votes has `is_sender_caught_up`.
4. `Quorum::covers_all_groups` assumes that the restarted nodes of any one domain may have old disks. Without the largest
   domain, 3 of 7 answers remain, and the margin is -1.

The refusal is necessary under that assumption: the largest domain and the absent node are a majority, which could have created
the run and forgotten it. The broken links and the second disk were our first guesses, and play no part. Only the message is
misleading, since six holders did answer.

**Open,** as hang-15.

**Test.** A seed does not survive a change of the protocol, so `FullRestartWithOneOfSevenNodesAbsentBlocksNoSubmission` scripts
steps 1 and 2, without any broken link.
