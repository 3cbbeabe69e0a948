# With a bare majority, retries, tokens and imports are unavailable

**Found by** an independent test of the queue, run by a model.

**Symptom.** With one of three nodes down, `submit` worked, but `retry`, `token issue` and `input import` got 503.

**Cause.** Each first looked up the ID that it would create. A bare majority can create an ID, but cannot deny one, since one of its disks may be old.

**Fix.** If the catalog lacks the ID and the lookup is undecided (`is_undeniable_id`), the request goes on to the creation, as a submission does. That returns any existing record, and no quorum changes.
A retry's refusal then stays a 503, since an earlier retry might have answered the request.

**Test.** `tests/cluster/test_bare_majority.py`.
