# A suspended host accepts a revoked token

**Found by** an independent test of tokens, run by a model.

**Symptom.** After its resume, a node accepted the token for the rest of its 3 s lease.

**Cause.** `CLOCK_MONOTONIC` omits a suspend.

**Fix.** Leases use `CLOCK_BOOTTIME`. A hypervisor that stops all of a guest's clocks is not covered, since the node cannot observe that.

**Test.** `tests/api/test_token_checks.py`.
