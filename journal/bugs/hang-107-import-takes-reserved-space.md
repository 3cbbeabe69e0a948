# An import takes the disk space that runs have reserved

**Found by** an independent test of connectors, run by a model.

**Symptom.** With 100 MB unreserved, an import of 300 MiB was refused only after it had taken 178 to 337 MB of a held run's reservation. That stayed with the incomplete data set for 7 days.

**Cause.** Each request was compared alone with the gossiped free space, which did not show the previous requests yet.

**Fix.** A node also counts the copies that it has admitted, until six heartbeat intervals after their end. If only those exceed the space, it answers 503, and the client repeats the request with fresh samples.
A refusal releases the request's uploads.

The client's concurrent uploads still took about 60 MB before the refusal, and each node knew only of its own copies. A node now checks and counts a part when the client asks whether it is missing,
which precedes its upload, and assumes that every storage node has admitted as much as itself. `DataSetTest.PartsAwaitTheirSpaceBeforeTheyAreUploaded` shows that.

**Cost.** Near the limit, an import pauses for up to six intervals.

**Test.** `DataSetTest.FastImportTakesNoSpaceThatARunHasReserved`.
