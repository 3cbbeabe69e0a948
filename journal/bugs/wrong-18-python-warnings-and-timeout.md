# wrong-18: Python dropped warnings, and timed out on a complete run

**Found by.** An independent test of the clients, run by a model.

**Symptom.** No warning of the executable reached a Python caller. A slow loop over a complete run got `TimeoutError`.

**Cause.** Standard error was discarded on success. The deadline was compared after the `yield`, with an answer from
before it.

**Fix.** Each `warning:` line becomes a Python warning at the caller's line. Only an answer that arrives after the
deadline can time out. The run's job is no longer a `cached_property`, whose lock blocked all other runs (a part of
promise-10).

**Cost.** None.

**Test.** `python/tests/test_python_warnings_and_timeouts.py`.
