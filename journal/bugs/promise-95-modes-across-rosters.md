# promise-95: an earlier drain undoes a resume after joins during a partition

Found by simulator seed 88100936 at 1caf810e, one of 1,000 new seeds.

## What happens

1. Six nodes join one side of a partition, whose roster grows from 12 to 18. The other side keeps that of 12.
2. Ten of the 18 promise and store a drain of `n4`, with version 32565391.
3. Later, the other eight are a majority of their 12. None has seen the drain, so they acknowledge a resume with version 26588088.
4. The partition heals, and the drain's higher version wins.

## Cause

`ModeRound::check_answers` needs a majority of the caller's own roster. It ignores a voter with a later roster, which suffices only if the two majorities intersect.
They need not when the rosters differ by two or more nodes. The creation of a run avoids this with a majority under every roster since the settled one.

## Fix

Every round, including those of a removal's fence ([loss-100](loss-100-minority-removes-node-after-joins.md)), also needs a majority of the settled roster. Three further rules close what that leaves:

| Rule | Without it |
|---|---|
| Half of the settled roster suffice if the changed nodes are in the other half. Any two such halves intersect. | A new cluster whose second node has died could not remove it. |
| The silent nodes must be unable to settle a roster. | Two small domains settle a later roster without the majority that is in the third, and both sides decide. |
| A voter with another roster sends it, and counts only if it adds no change. | A voter with one join would count for a caller with two other ones. |

**Rejected.** The quorum of a creation, which covers every run's group: eight dead nodes would prevent every drain in a cluster of any size.

**Cost.** Drains and resumes are refused while most of the settled roster is down, or so many domains that no run is available.

**Tests.** `ModeOrderTest.MinorityThatNewNodesHaveJoinedUndoesNoLaterChange` and `MajorityInOneOfThreeDomainsUndoesNoChangeOfALaterRoster`.
