# hang-12: a full node leaked memory

**Found by** independent tests of storage and of the operator's tools, each run by a model.

**Symptom.** A full node that held 100 runs with inputs grew by about 70 KB per heartbeat interval.

**Cause.** A record holder asks for each missing input once per interval. Each request added a handler to the `BlobRestorer`'s
attempt and renewed the attempt's lifetime, so none was ever released. Repeated `CopyRequest`s leaked in the same way.

**Fix.** Each handler expires 10 intervals after its own request. It is dropped without a call, since a timeout is no evidence
that the blob is lost.

**Cost.** A full node keeps up to ten handlers per missing input, and keeps asking for it.

**Test.** `BlobRestorerTest.RepeatedRequestsForABlobThatNeverArrivesKeepFewHandlers`.
