# One request aborts or blocks a node, or stores a run that cannot end

**Found by** an independent test of limits and stress, run by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A series with a name of 200,000 bytes aborted the node | Each part repeats the name | Validation limits it to 200 bytes. Parsing does not, so stored jobs still open |
| A run with a register of 10 MB could neither end nor be deleted | A change sends the register twice in a message of at most 16 MiB | `create_record` refuses a register above a third of that |
| A table of 500,000 amplitudes blocked the node for minutes | `JsonReader` searched a vector for each key | It reads any table in linear time |
| 300 concurrent reads of a log aborted the node | Only request bodies counted against a limit | Reads of long logs, and all unsent responses, have a `BufferReservation`. A large body is no longer copied |

**Stored registers.** Release 0.5.0 stored registers of up to 16 MiB, and a change can enlarge one. An oversized second phase therefore omits the definition of its base, and only
a holder that has that base votes. An oversized reply to a lagging holder has only the decided register, and counts for nothing until the call is repeated.
Omitting the value's definition instead would not have served the changes of a definition.

**Rejected.** One page per log response: existing clients would take it for the whole log.

**Cost.** Beyond 16 concurrent reads of long logs, or 256 MiB of unsent responses, a node answers reads with 503.

**Test.** `tests/api/test_request_limits.py` and `src/protocol/requests/record_creation_test.cpp`; `DataSetTest.RegisterOfOverHalfAMessageChangesAndReachesALaggingHolder`.
