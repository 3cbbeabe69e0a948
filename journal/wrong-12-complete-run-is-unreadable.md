# No `fetch` or `verify` read some complete runs

**Found by** an independent test of the clients, run by a model. One run's model had a tab as the default of a text key.
Another's initial state was uploaded with a trailing newline.

**Cause.** The client parsed a stored job with the limits for a user's keys, which defaults need not meet. A worker rounded
an input's size down to whole values, so the first certificate named another digest than the job.

**Fix.** The client takes the model from the stored problem, whose digest it checks. A continuation leaves such defaults to
the model instead of inheriting them. Validation compares each input's size with its shape.

**Cost.** None.

**What remains.** A stored run with surplus bytes in its initial state is still refused, because its first certificate cannot be
tied to its job; its states are available through the HTTP API. A run with more than 256 keys is readable, but its continuation
is refused by name.

**Test.** `tests/test_model_defaults.py`.
