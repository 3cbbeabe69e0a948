# wrong-25: a queued job's initial state was discarded

Found by an independent test of resubmission, run by a model.

**How it showed.** An HTTP job with `awaits_predecessor` and its own `initial_state` started from the predecessor's final state, with a bound of 0.
Its request ID also accepted any other state.

**Cause.** The executable sends the predecessor's initial state as a placeholder, so the node ignored every such input.

**Fix.** A new job's state must be the predecessor's initial or final one. Any other makes it another job than a stored one.

**Cost.** An HTTP client cannot use an arbitrary placeholder.

**What remains.** A queued predecessor's placeholder is replaced when it starts, and the record does not keep it. After such a predecessor, any state passes
with `overrides_sha256`, which the executable sends, or with a used request ID. Runs without a model fingerprint accept any state with their ID too, so that
those of 8fb0f03 keep their IDs. That includes all runs of `ocean-heat`. A full fix must store the submitted placeholder.

**Tests.** `tests/test_request_ids.py`, and `tests/known_issues/test_submission.py` for what remains.
