# No `fetch` or `verify` read some complete runs

**Found by** an independent test of the clients, run by a model. One run's model had a tab as the default of a text key.
Another's initial state was uploaded with a trailing newline.

**Cause.** The client parsed a stored job with the limits for a user's keys, which defaults need not meet. A worker rounded
an input's size down to whole values, so the first certificate named another digest than the job.

**Fix.** The client takes the model from the stored problem, whose digest it checks. A continuation leaves such defaults to
the model instead of inheriting them. Validation compares each input's size with its shape. For a run that was stored with
surplus bytes, both clients download the input, check its digest, and compare the first certificate with the digest of its whole values.

**Cost.** None.

**What remains.** A job with surplus bytes cannot be submitted again. A run with more than 256 keys is readable, but its continuation
is refused by name.

**Test.** `tests/test_model_defaults.py` and `tests/test_surplus_input_bytes.py`.
