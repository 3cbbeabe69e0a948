# The history check exempts a continuation's state from its search for leaks

**Found by** a reading of the tests, by a model.

**Symptom.** After a refused continuation, any number of disks could keep that state of a deleted run.

**Fix.** Each refusal within the last 10 minutes excuses one copy, the upload of the node that served it. An accepted continuation still excuses all copies:
the clients delete none, and its initial state is one of its inputs.

**Result.** `tests/history/test_history.py` finds no leak with the narrower check.

**Test.** The falsification `keep_two_copies_for_a_refused_continuation`.
