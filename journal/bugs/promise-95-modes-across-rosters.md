# promise-95: an earlier drain undoes a resume after joins during a partition

**Open.** Found by simulator seed 88100936 at 1caf810e, one of 1,000 new seeds.

## What happens

1. Six nodes join one side of a partition, whose roster grows from 12 to 18. The other side keeps that of 12.
2. Ten of the 18 promise and store a drain of `n4`, with version 32565391.
3. Later, the other eight are a majority of their 12. None has seen the drain, so they acknowledge a resume with version 26588088.
4. The partition heals, and the drain's higher version wins.

## Cause

`ModeRound::check_answers` needs a majority of the caller's own roster. It ignores a voter with a later roster, which suffices only if the two majorities intersect.
They need not when the rosters differ by two or more nodes. The creation of a run avoids this with a majority under every roster since the settled one.

## The fix to try

Require the answers to be a majority of the settled roster too. That refuses changes while the nodes of an unsettled roster are down, so the sequences of removals need testing.

## Removals

The fence uses the same round, and a higher version lifts it. But each removal request first needs the settled roster's quorum, and a silent node's also needs a majority of each
record. In 36 scripted partitions of 5 to 18 nodes, the enlarged minority removed a node only if no run existed and the other side could create none.
`MinorityThatNewNodesHaveJoinedRemovesNoNodeWhileTheOthersHaveARun` keeps twelve of them.

The partition and the joins could still fall between that first round and the fence of one request. That was not scripted. By reading, a caller that learns of the resume
cancels its removal, and one that does not retires disks that may have taken new copies, as if those disks were lost.

**Test.** `MinorityThatNewNodesHaveJoinedUndoesNoLaterChange`, which is expected to fail.
