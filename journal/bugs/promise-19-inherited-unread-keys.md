# A continuation could not disable a model option that has keys of its own

**Found by** an independent test of the clients, run by a model. With `restoring = false`, a continuation was refused for
`model.restoring_rate`, which no job file gave and none could remove.

**Cause.** A continuation inherits every stored key, and a key that the model does not read is refused.

**A failed fix.** The client dropped each inherited key or input that its model refused as unknown. A client without the model could not, and an
independent test, run by a model, enabled the option again and got the model's defaults: 101 instead of 200.

**Fix.** Nothing is dropped. If a key changes, the client lists the inherited keys and inputs in `optional_model_keys`, which the model need not read.
Completion keeps the unread ones in that list, so other problems keep their digests, and the submission warns of each. An unread key of the job file is still refused.

**Cost.** The run stores its unread inputs. A client of 8fb0f03 refuses such a run for the unknown key.

**Test.** `tests/models/test_model_defaults.py`.
