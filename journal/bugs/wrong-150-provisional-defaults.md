# A queued continuation keeps defaults that were computed from a placeholder

**Found by** an independent test of numerics, run by a model.

**Symptom.** A key defaulted to the mean of the start state, or to the first step. The queued run ended at 2.55, and a later submission at 12.49, both with a bound of 0.

**Cause.** The validation of a queued job replaced its keys by the values in effect, and the start passed those on as given. A third run inherited them from the queued second.

**Fix.** The job stores `given_keys` beside its provisional problem, and the start reverts to them. A client inherits only the given keys of a queued predecessor, and sets
`inherits_model_keys`, with which the start adds the rest from the predecessor's final job. A resubmission is compared only in the given keys.

**Rejected.** Inheriting at the start without a flag: a job over HTTP inherits no key, so it would have differed from its later submission. Storing no completed problem:
placement, admission and `plan` need its sizes.

**Cost.** A queued job stores its keys twice. 

**Test.** `tests/runs/test_queued_defaults.py`.

## Runs that 0.5.0 queued

Their record does not say which keys were given, but that matters only for a key whose stored value equals its default with the placeholder and differs from its default with the final state.
The start computes both defaults, by validating the job without that key. Any other value was given, or is the same either way. For such a key the job is ambiguous, so the run fails with
`invalid_continuation` and names both values. Taking the new default would change a job that gave `ramp_start = 0`.

**Cost.** One validation for each key that the predecessor lacks, or for each key of a job over HTTP, and a second if the default differs. **Test.** `BundledStartTest`.
