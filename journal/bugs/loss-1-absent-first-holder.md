# A first holder without the record stopped all background work

**Found by** independent tests of the run record and of the operator's tools, run by models.

**Symptom.** One of three nodes was down during some submissions, or came back with an old disk. The runs of which
it was the first holder were not started or repaired until a client read them. Two later disk replacements lost
4 of 9 complete runs.

**Cause.** Only the first live holder sent the record to the others. Once the absent node was alive again, the others
left that job to it, and nothing opened a replica for a catalog entry. Every existing test polled the status, and
a read copies the record. A holder that had missed only a later version, such as the outcome, had the same gap.

**Fix.** `RecordService` fetches the register whenever the catalog names its disk for a version that it lacks. It
checks at its start, at each new summary, and every second for active runs. The replica then catches up like any new one.

**Not chosen.** A replica cannot be opened from the summary, which lacks the job. If every holder updated the first one,
each change would cost 15 more calls.

**Cost.** One call for each missing register. A register that no disk has is requested indefinitely, within the retry
limit of [the maintenance queue](hang-3-record-sync-after-restart.md).

**Tests.** `RecordMaintenanceTest.HolderThatWasDownAtTheCreationFetchesTheRecords` and
`HolderThatWasCutOffFetchesTheRecordsAndTheirOutcomes` inspect the disks, and send no read.
The simulator's seeds now check recovery without a client too. With the fetch disabled, 2 of the first 790 fail.
