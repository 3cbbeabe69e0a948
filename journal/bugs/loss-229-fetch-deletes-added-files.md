# A repeated fetch of a command model's run deleted the user's files

**Found by** an independent test of the clients, run by a model.

**Symptom.** A file that the user had put into `slice_00000/outputs/` was gone after the same run was fetched again.

**Cause.** `outputs/` and `state/` were replaced whole. That is loss-164's mistake in other code.

**Fix.** That of loss-164, which keeps added files. The script that showed this bug now passes.

**Test.** `tests/cli/test_destinations.py`.
