# `submit` was refused if its uploads took over ten minutes

**Found by** an independent test of the clients, run by a model, with 64 MB at 100 kB/s.

**Cause.** A node keeps an unused upload for ten minutes. After a refusal, the client uploaded only the later parts of split inputs.

**Fix.** It also uploads the input that the refusal names, once for each input.

**Cost.** That input is sent twice.

**What remains.** If the repeated uploads take so long that others expire in turn, as with two inputs of over ten minutes each,
the job is still refused. Fixing that needs a request that renews an upload.

**Test.** `test_expired_input_is_uploaded_again` in `tests/test_batch_submission.py`.
