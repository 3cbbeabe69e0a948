# A bucket with 1% of errors never got a large result

**Found by** an independent test of delivery, run by a model.

**Symptom.** With 503 for 1% of the requests, neither 2,000 records nor a slice of 2,000 files was delivered.

**Cause.** No request was repeated, and a confirmation or a slice began anew after any error.

**Fix.** A request is repeated five times, after 25 to 400 ms. That includes conditional writes: if the first had an effect, the repetition is a conflict, which the attempt handles anyway.
Written and confirmed objects are remembered across attempts. A multipart upload whose part fails six times in a row still begins anew, as does a slice's upload to a bucket whose ETags are no MD5 digests.

**Cost.** An outage shows as `retrying` 0.8 s later, or after six timeouts if the server is silent; the report of a slow store comes before those.

**Test.** `test_routine_errors_fail_no_attempt`.
