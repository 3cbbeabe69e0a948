# Gangs and timing launches ignore a node's memory

**Found by** an independent test of fleets, run by a model.

**Symptom.** Six runs with `memory_gib = 0.4` each got a gang of one slot on a node with 0.6 GiB, and held 2,196 MiB. A timing launch ran beside solves that left no room for it.

**Cause.** The scheduler charged a member nothing, and did not know of timing launches. Idle workers could keep 512 MiB per slot on any node.

**Fix.** The members of one gang on one node together are charged one solve, and start only when that is free. The charge lasts 1.1 s beyond their release, in which their model may still compute.
A node refuses a member if other gangs hold the memory. A gang that all nodes refuse so has its slice solved unsplit, and a plain task that lacks memory reclaims whole gangs, as it reclaims slots.
A timing launch reserves a solve's memory, or is skipped. Idle workers keep at most a quarter of the node's memory.

**Rejected.** Charging a member its tile's share: any subset of the members may run an attempt, so one tile can be the whole domain.

**Cost.** None where a node has a solve's memory for each slot. Elsewhere it serves fewer gangs at once, and some slices are solved unsplit. Corrections and a gang's driver are still not charged against gangs.

**Tests.** `test_gangs_fit_into_the_memory_of_their_node` and `test_timing_launch_needs_memory_beside_the_running_solves`.
