# A repeated submission is refused, and a failed one hides its request ID

**Found by** an independent test of the clients, run by a model.

**Symptom.** Once the only node with enough slots had left, the request ID gave an error instead of its run. A full standard output, or a lost response in Python, printed no request ID.

**Cause.** The validation checked the slots before any lookup. The note followed only errors of the submission, and Python dropped it.

**Fix.** That refusal applies only to a request ID without a run. The note follows a failed output too, and is part of the exception.

**Test.** `tests/cli/test_batches_and_selectors.py`.
