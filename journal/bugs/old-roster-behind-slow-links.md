# A node with an old roster never caught up behind slow links

**Found by** seed 399, once the random clients also updated, held and retried runs, which changed every seed's events.

**Symptom.** A restarted node knew 4 of 15 members. Its links to the two live ones had a round trip of 16 s. It kept a slice of a run that had
ended 800 s earlier, and never learned that it had been removed.

**Cause.** A table request timed out after 3 s, and its reply was then dropped. The relays that would have bypassed the slow links were named only in that reply.

**Fix.** The request is still repeated after 3 s, but a reply is merged for 30 s. The first fix waited 15 s, and the seed passed only because its events had changed again; the scripted test showed that. A longer timeout alone would have delayed the pull from a node that has just restarted.

**Test.** `BadLinksRosterTest.RestartedNodeLearnsTheRosterFromLateReplies`.
