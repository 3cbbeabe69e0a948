# One job with a large state marks every node full

**Found by** an independent test of storage, run by a model.

**Symptom.** Each compute node had space for under four states of one job. All became full, and a run with states of 2 KiB stopped, even when the large run was held.
Nodes with space for 7.8 states stayed full after another program had filled their disks for 3 s.

**Cause.** A node set the node-wide `is_disk_full` if four states of any of its runs did not fit, and cleared it only at eight.

**Fix.** `is_disk_full` means under 64 KiB. The space for states is a condition of each run: `has_state_space` compares four of its states with the free space in the node's roster entry.
Placement, gangs, delegation, the queue, the choice of a CPU class and admission use it. `FreeSpacePublisher` updates the entry when a known run has under two states of space, and when it has four again.
That gap damps the changes, and lets a node with four states finish the solve that it has begun. A failure of a task for lack of space is no longer a model fault, which stopped the model's other runs.

**Rejected.** Publishing every change of the free space. Each update changes all views, and delays a compute node's new slices by one interval. Growth that matters to no known run is therefore published only
below 8 GiB, which fits four of any array, and at most every 60 intervals. A list of refused runs in the entry has no bound with large ensembles.

**Cost.** A cluster that expects no compute nodes now refuses a job for whose states no node has space. It used to accept it, and stop.

**Test.** `StateSpaceTest` in `simulator/scenarios/state_space_test.cpp`, and `tests/cluster/test_full_disk_recovery.py`, whose former test expected the nodes to become full.
