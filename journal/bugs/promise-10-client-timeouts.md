# promise-10: clients waited too long, or gave up too early

**Found by.** Independent tests of the clients and with a history checker, each run by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A paused node cost Python's `submit_job` 80 s, yet a validation of 85 s counted as an unavailable cluster. | One socket timeout served both cases. | A thread probes `/v1/health` every 5 s, and a node that answers gets 300 s. The error names the request ID. |
| A `plan` that took over 120 s reported an unreachable cluster. | The limit on silence ignored the size of the request. | Each job adds 180 s, while the node answers probes. |
| `serial --step` ignored SIGTERM until its last step. | It solved in one call. | It checks for a signal at each slice boundary. |
| With an inherited `SIG_IGN` for SIGCHLD, a model's child processes seemed to fail. | The kernel reaped them. | The client resets the signal, as the node does. |

**Cost.** A node that answers probes but never the request holds a submission for 300 s before the failover.

**Tests.** `tests/models/test_slow_validation.py`, `tests/cli/test_interrupted_commands.py` and `python/tests/test_python_transport.py`.
