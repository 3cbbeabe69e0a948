# One undersized compute node fails healthy runs

**Found by** an independent test of fleets, run by a model.

**Symptom.** A fleet's first machine had too little memory, and failed up to all 40 waiting runs in the 30 s before the next ones joined. A small node that returned
from a partition failed runs for a slice that other nodes had long saved.

**Cause.** One node's failure sufficed if that node knew of no other equipped one. A cut-off node forgets the other compute nodes, and a new fleet has none yet.
The record holder accepted any report.

**Fix.** Fewer than four nodes confirm nothing without a live majority of the storage nodes. The holder repeats `confirm_slice_failure` in its own view, and refuses a report
for a saved slice unless the run waits for its replay. A single node waits for 600 intervals if compute nodes may join; the run shows the error as its stall cause meanwhile.
The refusal of a continuation has the same timeout.

**Rejected.** Never failing on one compute node: a model that always crashes would keep an autoscaled machine forever. One timeout for each node instead of each slice: after it, the node
would again fail the whole queue within seconds.

**Two or three undersized machines** failed the runs at once. They now wait for the same timeout if the worker's error indicates a lack of memory: SIGKILL, or a failed allocation.
Any other crash on two machines still fails a run at once, so that a bug in a model shows quickly.

**Cost.** On a fleet of one machine, a model that always crashes fails after 10 minutes instead of seconds. So does one that always exhausts the memory on a fleet of up to three.

**Open.** Undersized machines that stay alone for over 10 minutes still fail the started runs, and `retry` repeats those. Until a larger machine joins, a model that needs twice the machine's memory and one
that leaks without a bound give the same events. The first run must wait and the second must fail, or it keeps a rented machine for ever. Any timeout only moves the boundary. A job with `memory_gib` is not affected.

**Tests.** `SoleSolverTest`, and `FleetFailureTest` in the simulator.
