# A large integer reaches a command model rounded

**Found by** an independent test of the clients, run by a model.

**Symptom.** `environment.SEED = 6364136223846793005` arrived as `6.364136223846793e+18`, as did the next seed. The same held in `model.command` and a state rule's `expected`.

**Cause.** `convert_to_text` formatted every number as a double.

**Fix.** An integer keeps its digits. Up to 2^53 the text is unchanged.

**Cost.** Such a job has another identity, so its old request ID is refused. A stored run keeps the text that it was given.

**Test.** `tests/cli/test_large_integers.py`.
