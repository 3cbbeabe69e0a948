# wrong-25: a queued job's initial state was discarded

Found by an independent test of resubmission, run by a model.

**How it showed.** An HTTP job with `awaits_predecessor` and its own `initial_state` started from the predecessor's final state, with a bound of 0.
Its request ID also accepted any other state.

**Cause.** The executable sends the predecessor's initial state as a placeholder, so the node ignored every such input.

**Fix.** A new job's state must be the predecessor's initial or final one. Any other makes it another job than a stored one.

**Cost.** An HTTP client cannot use an arbitrary placeholder.

**Later forms.** A run forgot its placeholder when it started, so after such a predecessor any state passed with `overrides_sha256` or a used
request ID. So did any state for a run of `ocean-heat`, or after the predecessor's deletion. A starting run now records `replaced_state_digest`.
A used request ID accepts only that state, the run's initial state, or one that a new job could give. Only a run that 8fb0f03 both stored and
started accepts any, because that release did and kept nothing to compare with.

**Test.** `tests/runs/test_request_ids.py`.
