# No `fetch` or `verify` read some complete runs

**Found by** an independent test of the clients, run by a model. One run's model had a tab as the default of a text key.
Another's initial state was uploaded with a trailing newline.

**Cause.** The client parsed a stored job with the limits for a user's keys, which defaults need not meet. A worker rounded
an input's size down to whole values, so the first certificate named another digest than the job.

**Fix.** The client takes the model from the stored problem, whose digest it checks. A continuation leaves such defaults to
the model instead of inheriting them. Validation compares each input's size with its shape. For a run that was stored with
surplus bytes, both clients download the input, check its digest, and compare the first certificate with the digest of its whole values.

**Cost.** None.

**Many keys.** A continuation submits every inherited default as a key, so a run of a model with over 256 keys could not be continued. The limit is now 4,096.
`test_run_with_4096_defaults_is_continued` shows it.

**What remains.** Both are refusals that name their cause, and `tests/known_issues/test_stored_runs.py` shows them.

- A run with more than 4,096 keys cannot be continued. Some limit must stay, because the node compares the keys pairwise on its event loop. Omitting the defaults
  instead would let a changed default alter the continuation silently.
- A job with surplus bytes cannot be submitted again, even with its request ID. Its input is invalid, so it must not create a run. Comparing it with the stored job needs
  the completed problem, which only a successful validation gives. Without validation, a concurrent deletion of the run would let the invalid job create another.

**Test.** `tests/models/test_model_defaults.py` and `tests/runs/test_surplus_input_bytes.py`.

**Later.** [restart-files](../restart-files.md) describes what became of the remainder.
