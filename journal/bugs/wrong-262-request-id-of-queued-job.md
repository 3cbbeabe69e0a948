# The request ID of a queued continuation accepts another job

**Found by** an independent review of the fixes of jobs and models, run by a model.

**Symptom.** One job gave `offset = 0` and the other omitted it. They end at 16 and 80, but each was answered with the other's run.

**Cause.** A key that only one job gave was compared with the other's default, which is provisional while that job is queued.

**Fix.** `gives_same_keys` makes two jobs differ if one gives a key that the other, still queued, leaves to its default. A repeated job file is exempt, because a client
adds the keys that it inherits.

**Rejected.** Delaying the answer until the start, which may be days away.

**Cost.** While a continuation is queued, a resubmission that spells out a default is refused, even if the default is a constant.

**Test.** `test_request_id_tells_a_given_key_from_its_provisional_default` in `tests/runs/test_queued_defaults.py`.
