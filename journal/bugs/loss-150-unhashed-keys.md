# A run with `memory_gib` or `progress_timeout_s` cannot be read

**Found by** an independent test of command models and of job keys, run by a model.

**Symptom.** The run completed, and `fetch`, `verify` and `continue_from` failed with "does not have problem_sha256". A plug-in's job with `memory_gib` and a
`duration` or a perturbation could not be submitted. A continuation from a slice's directory lost `memory_gib`.

**Cause.** The canonical problem omits these keys, and the client restored the omitted ones from a second list, which lacked them. `slice.json`, the
client's inheritance and the queue's index each had a list of their own too.

**Fix.** `copy_unhashed_keys` both clears and restores them, and `format_inherited_keys` serves continuations and `slice.json`. Only the client was wrong, so
the runs that 0.5.0 stored open unchanged.

**Cost.** `slice.json` also has `memory_gib`, and a `tolerance` below the default, if the job does.

**Test.** `tests/runs/test_key_matrix.py` sets all keys at once for each kind of model, and fails if the job reader accepts a key for which it has no row.
