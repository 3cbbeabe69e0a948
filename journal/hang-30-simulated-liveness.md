# hang-30: two random fault schedules fail the liveness check

**Found by.** `parareal-simulate seeds --first 41000000 --count 20000`, at a15cdf0.

**Symptom.** In seed 41002295, a run stays degraded. In seed 41013786, a submit, cancel or delete is never answered.
No seed reported a safety violation.

**Cause.** Not traced. It is not known whether 8fb0f03 has these bugs too.

**Fix.** None has been tried.

**Cost.** None.

**Test.** `tests/known_issues/test_simulated_liveness.py` replays both seeds.
