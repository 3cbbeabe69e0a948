# A queued continuation keeps defaults that were computed from a placeholder

**Found by** an independent test of numerics, run by a model.

**Symptom.** A key defaulted to the mean of the start state, or to the first step. The queued run ended at 2.55, and a later submission at 12.49, both with a bound of 0.

**Cause.** The validation of a queued job replaced its keys by the values in effect, and the start passed those on as given. A third run inherited them from the queued second.

**Fix.** The job stores `given_keys` beside its provisional problem, and the start reverts to them. A client inherits only the given keys of a queued predecessor, and sets
`inherits_model_keys`, with which the start adds the rest from the predecessor's final job. A resubmission is compared only in the given keys.

**Rejected.** Inheriting at the start without a flag: a job over HTTP inherits no key, so it would have differed from its later submission. Storing no completed problem:
placement, admission and `plan` need its sizes.

**Cost.** A queued job stores its keys twice. A run that 0.5.0 has queued has no record of what was given, and starts as it would have.

**Test.** `tests/runs/test_queued_defaults.py`.
