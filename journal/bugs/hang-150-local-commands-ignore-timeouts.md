# Local commands ignore the timeouts of a hung model

**Found by** an independent test of plug-in models, run by a model.

**Symptom.** With timeouts of 2 s, `model check`, `serial` and `run --in-process` still ran after 40 s.

**Cause.** Only a node had timers.

**Fix.** These commands give the job's timeouts to `HostProcess`, which applies them to each call and does not count a suspension of the client. A command model's launches get a deadline, as on a node.

**Rejected.** Applying them to `verify` and `fetch`: a timeout that suits a gang would make a stored state unreadable on a slower client.

**Cost.** A job whose `solve_timeout_s` is too short for an unsplit solve on the client now fails in those three commands.

**Test.** `tests/models/test_local_timeouts.py`.
