# The last slice's log has its output twice

**Found by** an independent review of the last fixes, run by a model. It is a regression of wrong-143's fix, which stays because that was a wrong answer.

**Cause.** The last slice is launched twice, and every launch of a slice's own steps prints its output.

**Open.** No fix has been tried.

**Test.** The expected failure is in `tests/known_issues/test_restart_check_costs.py`.
