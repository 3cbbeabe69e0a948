# test-104: tests whose faults vary

**Found by** a review of the tests, made by a model.

**Cause.** `test_history_of_a_night_has_no_violation` injects faults into real processes, so their timing differs in each execution. A simulator seed draws
from one generator as events occur, so any change to the protocol gives it another history.

**Not changed.** Both can fail on an unrelated commit, but only by showing a broken promise. A fixed history would hide such bugs, and a recorded list of
events would become invalid with the same changes. A fault that a seed finds gets a scripted test in `src/simulator/scenarios/`.

**Remains.** hang-45 has only its seed, which may no longer reach that fault.
