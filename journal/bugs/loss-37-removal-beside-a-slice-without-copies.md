# A removal ended beside a slice without copies

**Found by** simulator seed 52000499, one of three failures in 3,000 new seeds at 44ac245. The others are hang-50 and promise-70, below.

**Symptom.** Three nodes are being removed. Faults corrupt the copies of one saved slice on all three, and each notices at 109 s.
At 119 s the removal of one takes effect, although no remaining node has that slice.

**Cause.** A running node checked the blobs of which it had a file, and waited for those that the record listed on it. Once every
node had denied its copy, the blob was in neither set. The seed lost nothing: no leaving disk had the bytes, the inputs had witnesses,
and the replay had begun.

| Option | Consequence |
|---|---|
| Exempt such a slice in the simulator's check | If the leaving nodes are the last with the run's model or CPU class, the slice is lost for good, and resuming one would have restored it. |
| A removal awaits every blob without a listed copy (chosen) | A slice that no node can recompute blocks removals until its run is deleted. The error names the run. The removal of silent nodes had this rule already, and drains are unaffected. |

**Test.** `RunningNodesAreRemovedOnlyOnceAnOutputWithoutCopiesIsRecomputed` gives the seed's violation without the fix.

## hang-50: a removal that seemed not to end

Seed 52002964. The first guess was a stale reference to a replaced disk. In fact the removal would have ended about 1 s after
the simulator's limit of 300 s. It awaited the replay of two start states, whose slice owner had hanging workers. The replay was a
background repair, which is hedged only after four deadlines: 240 s for a run without a timed solve.

An operator waits for that blob, so the departure check now requests it as a client does.
`RecomputationThatARemovalAwaitsIsHedgedLikeAClientsRequest` allows 120 s.

## promise-70: a former owner solved a saved slice

Seed 52001397. A former slice owner polled the run's progress at the second record holder, after one failed call to the first.
A holder answers with the count that it has confirmed itself, and only reports and reads made it confirm. That holder got neither, so it
answered 3 for as long as it was asked, while 6 slices were saved.

A poll that finds unconfirmed slices now joins the holder's next batch, so the following poll is current. Delaying the
reply until then would have tied polls to a majority, without which runs must go on.
`EveryHolderAnswersRepeatedPollsWithTheSavedCount` got 0 instead of 2 from three of four holders without the fix.
