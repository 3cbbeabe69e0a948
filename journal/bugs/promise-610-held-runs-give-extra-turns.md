# Held runs give their owner extra turns

**Found by** an independent test of the fixes, run by a model. 

**Cause.** By reading, new runs reuse the rounds of the held ones, and `get_effective_round` subtracts those again.

**Open.** No fix has been tried.

**Test.** The expected failure is in `tests/known_issues/test_queue_limits.py`.
