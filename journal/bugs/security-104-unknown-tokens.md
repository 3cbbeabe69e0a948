# Unknown tokens lock out a valid one

**Found by** an independent test of limits, run by a model.

**Symptom.** With 32 unknown IDs being read, a token's first use on that node got 503. Real nodes showed it only at times, and a unit test always does.

**Cause.** The limit refused further reads.

**Fix.** They wait in order. Each holds a connection, so at most 512 do.

**Cost.** Under such load, a first use waits for up to 16 quorum reads.

**Test.** `AuthenticatorTest.FirstUseOfATokenWaitsBehindUnknownIds`, `tests/api/test_token_checks.py`.
