# security-1: a client without the token bypassed the header limit

**Found by.** An independent test of the clients and the API, run by a model.

**Symptom.** A 16 MiB header got `200 OK`, and one connection took a node to 1.9 GB.

**Cause.** Boost.Beast 1.81 compares `header_limit` with the unparsed bytes of each call. It consumes whole fields as
they arrive, so it never counts the total.

**Fix.** `read_header` feeds the parser itself, with at most 16 KiB in total. Reading up to the empty line before
parsing was rejected: a malformed request would wait for the timeout instead of getting 400.

**Cost.** None.

**Test.** `ServerTest.HeaderLimitCountsTheFieldsOfAllReads`.
