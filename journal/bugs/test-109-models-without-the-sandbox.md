# Most tests of models run without the sandbox

**Found by** a review of the tests, made by a model.

**Cause.** The fixture `isolation` is `none` by default, because many models signal to their tests through files or process IDs.

**Change.** `tests/models/conftest.py` lists nine further modules whose models do not, and runs them in the sandbox if the host has one.

**Rejected.** Making the sandbox the default: a model that injects a fault when it finds a marker file would find none, and its test would pass without the fault.

**What remains.** Those tests need another way to signal. The tests that need root or user namespaces still skip without them.
