# A model that stops itself past the run's end stalls the run

**Found by** an independent review of the fixes of command models, run by a model. It is a regression of wrong-900's fix, which stays because that was a wrong answer.

**Symptom.** A valid model writes start snapshots at time 0, and sends itself SIGSTOP past the run's end. The run stayed at 1 of 3 slices. If the model exits there, it completes. If it sleeps, the run took 80 s instead of 19 s.

**Cause.** The last restart's check launches past the end. The node fails the whole task once a process has been stopped for 6 heartbeat intervals, before the launch's own limit of 10 s makes it a failed probe.

**Open.** No fix was built, for lack of time. Without that launch, a wrong record at the time 1 would pass in every run of two slices. `launch_dependent_variables` avoids it.

**Test.** The expected failure in `tests/known_issues/test_ambiguous_restarts.py` shows the launch, and not the stall.
