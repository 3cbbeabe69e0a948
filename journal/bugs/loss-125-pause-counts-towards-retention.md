# A pause of all nodes counts towards retention

**Found by** an independent test of earlier leads, run by a model.

**Symptom.** All nodes had SIGSTOP for a run's retention period, and it expired 0.2 s after they resumed.

**Cause.** The uptime followed the steady clock, which advances for a stopped process.

**Fix.** A gap between two ticks adds at most 3 heartbeat intervals to the uptime. A node that was paused alone takes over the other holders' age, as after a restart.

**Test.** `RecordMaintenanceTest.PauseOfAllNodesDoesNotCountTowardsTheRetention`.
