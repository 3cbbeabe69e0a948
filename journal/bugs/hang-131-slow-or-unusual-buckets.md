# A slow multipart completion, or a server that refuses quoted ETags, prevented delivery

**Found by** an independent test of delivery and a reading of its code, run by models.

**Symptom.** A completion that sent a space every 1.5 s was aborted after 30 s, in every attempt. A server that answers 412 to every quoted `If-Match` kept the first prefix forever.

**Cause.** libcurl's limit was a rate of 1 byte/s. The probe of conditional writes tested only conditions that must fail.

**Fix.** A request ends after 30 s without a byte, and a completion after 600 s. If a conditional write is refused although the object still has the expected ETag, it is repeated without the quotes.
That replaces the proposed positive probe, which would only have refused such a server.

**Tests.** `test_slow_completion_of_a_multipart_upload_is_awaited`, `test_server_that_matches_only_unquoted_etags_gets_the_result`.
