# A full holder blocked the replacement of a retired one

**Found by** independent tests of storage and of the operator's tools, run by models.

**Symptom.** With one of three nodes full, a replaced disk never got the record or the inputs. The next replacement lost the inputs.

**Cause.** Any change of holders needed the inputs on a majority of the present ones. With one holder retired and one
full, that never held.

**Fix.** `InputReplicator::allows_holder_change` guards only what can lose a copy. Adding a holder, or dropping one that is
retired or has just denied the input, is always allowed. Another holder leaves once a majority has the input, or every
remaining holder that can store it does, and only if two copies will remain. Replies now list the missing inputs, and
count for 5 s.

**Not chosen.** Allowing any step while some holder has the inputs: a drain would then drop the last copy.

**Cost.** A drain waits while it would leave an input with one copy, for example because the other nodes are full.

**Tests.** `RecordMaintenanceTest.HolderWithoutTheInputDoesNotBlockTheRefillOfAReplacedDisk`.
`RegressionTest.InputsFollowTheRecordToNewHolders` still guards the other direction.

## A drain left an input with one copy

**Found by** an independent test with a history checker, run by a model. With one of three nodes full, a drain ended before the
added node had the input. One disk replacement then lost it.

**Cause.** The replacing holder counted as a copy, since only holders copy inputs.

**Fix.** It now joins first, and a live holder leaves once two others have the input. **Cost.** The drain waits for that copy.

**Test.** `FullDiskTest.DrainingHolderStaysUntilAnInputHasTwoOtherCopies`.

## A nearly full holder delayed unrelated repairs

**Found by** the same test. A node had 8 MiB free and lacked the 10 MB input of 300 runs. Other runs' outputs kept one copy for 220 s.

**Cause.** Each of those records kept its admission to the maintenance queue for a transfer that could never be stored.

**Fix.** A holder requests only inputs that fit. This has no cost.

**Test.** `NearlyFullHolderTest.NodeDoesNotRequestTheInput`.

## A full holder was never replaced

**Found by** the same test. Two domains were left, and the holder of one was full. An input kept one copy, although that domain had
an added, empty node.

**Cause.** A balanced group had no room for a third holder, and a full holder preceded every spare node.

**Fix.** While an input has fewer than two copies, spare nodes precede full holders. Other records stay where they are, so this has no cost.

**Test.** `RepairTest.FullHolderIsReplacedIfAnInputNeedsACopy`.

## Holders with space for states but not for an input

**Found by** an independent test of these fixes, run by a model. An input kept one copy beside an empty spare node, a drain awaited
copies that could not be stored, and a slice waited 8 minutes for its input.

**Cause.** Every rule looked only at `is_disk_full`, which covered only states. A draining holder's copy also counted as lasting.

**Fix.** A holder updates the free space in its roster entry when that decides whether a missing input fits, and the rules for holders
read it. For a missing copy, a holder is added
even if a dead one then makes the majority depend on it.

**Undone.** The node also counted as full, which deadlocked other runs. The slice therefore still waits:
[hang-35](hang-35-input-does-not-fit.md).

**Tests.** `NearlyFullHolderTest`.

## A spare node's gained space was not published

**Found by** an independent test of the last fix, run by a model. A spare node's free space grew from 21 to 40 MiB, and an input of
28 MiB kept one copy.

**Cause.** Only holders compare their space with an input. Other nodes published it once it had doubled.

**Fix.** A node whose roster entry shows less than the maximum blob size publishes any gain within 10 heartbeat intervals.
**Cost.** One roster update per 10 intervals while such a node gains space.

**Test.** `NearlyFullHolderTest.SpareNodeCopiesTheInputOnceItHasSpace`.

## The spare node is in the domain of the only copy

**Found by** the same test. Two domains remain, and the holder in one is full. `choose_group` keeps one holder in each, so the spare
node gets no copy. One more disk failure loses the input.

**Failed attempt.** A spare node of any domain became a third holder while no holder could store the second copy. The simulator
then made the copy, but two of the three holders were in one domain. That domain alone could acknowledge a change of the record,
and its loss would lose that change. The attempt was discarded.

**Fix.** A review, run by a model, noted that any node can pin a blob, and that a holder which lacks an input asks all members. If the holders lack space for
a second copy, the first live one now sends a `CopyRequest` to a spare node, which gets no vote. It remembers the copy for that node's boot ID, and a
refusal until the membership changes, so an idle node repeats nothing.

**Cost.** The copy stays until its run is deleted, and the spare node verifies it again after a restart of either node. The record does not list it:
the status still counts the input as degraded, and a drain of the spare node does not wait for the next copy.

**Tests.** `NearlyFullHolderTest.SpareNodeInTheDomainOfTheLastCopyCopiesTheInput` and the four tests after it.
