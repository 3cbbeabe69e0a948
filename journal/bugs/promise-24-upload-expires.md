# `submit` was refused if its uploads took over ten minutes

**Found by** an independent test of the clients, run by a model, with 64 MB at 100 kB/s.

**Cause.** A node keeps an unused upload for ten minutes. After a refusal, the client uploaded only the later parts of split inputs.

**Fix.** It also uploads the input that the refusal names, once for each input.

**Cost.** That input is sent twice.

**A later form.** With two inputs of over ten minutes each, one had always expired. While it uploads, the client now renews all inputs of its
jobs with `POST /v1/blobs/renew`, after 2 s and then at intervals that double up to 60 s. A longer lifetime was rejected, because it would keep
every refused upload longer and only move the limit.

**Tests.** `test_expired_input_is_uploaded_again` and `test_input_is_renewed_during_a_slow_upload` in `tests/cli/test_batch_submission.py`.
In both, a proxy imitates the expiry.
