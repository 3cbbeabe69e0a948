# promise-77: an expected finish is 35% late or 17% early

**Found by** the measurements in [deadlines](../deadlines.md#plans).

**Symptom.** During a simulated night of unsplit runs with idle slots, the forecast rose to 1.16 to 1.35 times the makespan. `plan` gave 0.83 of the makespan of a `plug-in` night on real processes.

**Cause.** Probably the first comes from the leader, which does not see the head of an unsplit chain and counts its work from the saved slices. That of the second is unknown; W was as predicted.

**Failed attempt.** Crediting open segments with half or all of their work corrected only a night on a full cluster, and was dropped.

**Open.** `test_forecast_of_an_unsplit_night_is_within_ten_percent` shows a forecast of 1.19 times the makespan in the simulator.
