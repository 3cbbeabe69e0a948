# A continuation could not disable a model option that has keys of its own

**Found by** an independent test of the clients, run by a model. With `restoring = false`, a continuation was refused for
`model.restoring_rate`, which no job file gave and none could remove.

**Cause.** A continuation inherits every stored key, and a key that the model does not read is refused.

**Fix.** The client drops an inherited key that the model refuses as unknown, and validates again. A key of the job file is still refused.

A test of this fix found that a client with an older model dropped a key that the nodes read. Such a job now has `expected_model_id`.

**Cost.** One more creation of the model for each dropped key. A later continuation that enables the option gets the defaults.

**What remains.** A client that lacks the model cannot tell which keys it reads, so the node still refuses its job.

**Test.** `tests/test_model_defaults.py`.

**A later form.** An independent test of the fixes, run by a model, could not disable an option with an input of its own. The client now drops
unread inherited inputs too. The same test file shows it.

A further independent test, run by a model, found an open form: nothing reports a dropped input, so enabling the option again gave 101
instead of 200. No fix has been tried. `tests/known_issues/test_continuation_inputs.py` shows it.
