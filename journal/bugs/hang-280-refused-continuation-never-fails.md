# A refused continuation never fails on an autoscaled machine

**Found by** an independent test of the fixes for fleets and disk space, run by a model.

**Symptom.** The run stayed queued, and machines started and left at their idle timeout without end. 0.5.0 failed the run within seconds.

**Cause.** The fixes of hang-172 and hang-175 together. One process must refuse the run for 600 intervals, but its repeated refusals counted as idle time, and the next machine began anew.

**Fix.** Each refusal counts as work, as a crashing solve does. The machine stays until the run fails or another node starts it. A fault of the node itself still counts as idle time.

**Rejected.** Failing the run at once: an undersized first machine would again fail healthy continuations.

**Cost.** A fleet's only machine stays for those 10 minutes, and then for its idle timeout. If it is preempted sooner, the next one begins anew.

**Test.** `test_machine_that_refuses_a_continuation_is_not_idle` in `tests/cluster/test_single_machine_fleet.py`.
