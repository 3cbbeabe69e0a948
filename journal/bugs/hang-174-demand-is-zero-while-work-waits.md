# The demand is 0 while work waits

**Found by** an independent test of fleets, run by a model.

**Symptom.** An autoscaler started no node, or would have stopped all, in three cases: the storage nodes had slots that could not solve the runs; a node answered before it had
read the listed runs' jobs; only lost slices of a complete run needed a slot.

**Cause.** The endpoint subtracted all storage slots, counted whatever its cache had after a second, and knew only active runs.

**Fix.** `estimate_fleet_demand` serves the endpoint and the metric. It gives each run only the slots of storage nodes that can solve it, and fails if a listed run's job is unread.
Queued runs that are not ranked yet count one slot each. A holder publishes in its roster entry that a repair needs a compute node. The first solver that joins ends the repair's backoff,
which could be ten minutes, and so outlast the node's idle timeout.

**Rejected.** An error for a run whose holders are mostly dead: that may last all night, and would freeze the fleet for all other runs. Such a run is omitted, as in the queue.
Reading the ended runs for lost slices takes time in proportion to the history. A repair that is refused five times in spite of a solver no longer counts, or a lost input would keep a machine forever.

**Cost.** A slow cluster answers 503 more often. A healthy night of 150 sleeping runs on 12 slots, with the demand polled every 0.2 s, had no 503. In alternating runs on a shared
host, it took 16.8, 16.7 and 18.8 s, against 16.9, 17.6 and 24.7 s with 0.5.0.

**Tests.** `FleetDemandTest`, `FleetFailureTest.LostSliceOfACompleteRunAsksForASlotUntilItIsRecomputed`.
