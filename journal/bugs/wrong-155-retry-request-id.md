# A retried continuation continues any run with the request ID `retry/RUN`

**Found by** an independent test of the queue, run by a model.

**Symptom.** Another analyst submitted a job as `retry/RUN`, and the retry of RUN's continuation completed from that job's final state.

**Cause.** The retry followed the ID without comparing that run's `retry_source`.

**Fix.** It compares them. The ID is also refused for any new run but that retry, since a deleted run cannot be compared.

**Test.** `tests/runs/test_retry_request_ids.py`.
