# Compute nodes with full caches never save their slices

**Found by** an independent test of storage, run by a model.

**Symptom.** Two compute nodes with caches for 30 states computed on during a storage outage of 30 s. Afterwards the run stayed at 5 of 120 slices.
With caches for 9 states, that happened without any fault.

**Cause.** The backlog of unsaved slices ignored the free space. A full node owned no slice, only an owner saved, and a slice without an owner kept its blobs.

**Fix.** Three rules in `protocol/slices/slice.cpp`:

- A node saves its accepted slices while they have no owner, or while it lacks space for their run.
- Any other slice of such a node expires, which releases its blobs. They are unsaved, and can be recomputed.
- `Slice::must_wait_for_space` starts a transfer or a task of a later slice only if four states stay free for the frontier, the first unsaved slice.
  It subtracts what the node's other slices have claimed (`SpaceClaim`), so many runs cannot all fetch their inputs into the same space.
  A claim counts with at most the waiting run's state size, or a large run's claims would stop a small run.

**What failed.** With these alone, iterating runs with a wrong coarse solver cycled in the simulator. Their frontier needs more than four states, and later slices took the rest
again after each release: `reduced-chain` stayed at 8 of 12 slices with 45 states, and `windowed` at 9 with 30. After a shortage, a node
therefore works only on the frontier until that is saved. Both then complete.

**Rejected.** A backlog in proportion to the free space. It covers neither iterating runs, whose open slices are not accepted, nor several runs.

**Cost.** With space for fewer than six states, a node waits for each save before it solves the next slice. Blobs stay for 10 heartbeat intervals after their last
use, so short slices on such a node are slow. A node with ample space makes one more comparison in each pass.
A night of two runs on a saturated host took 21.3, 18.9 and 17.1 s, against 35.1, 18.2 and 16.1 s for 0.5.0 in alternation, with equal work. The noise exceeds the difference.

**Limit.** A slice's checkpoint must fit one node. With a wrong coarse solver it grows by up to four states per slice, and a run on smaller caches repeats that slice until a larger node joins.

**Test.** `StateSpaceTest` and `SmallCacheTest` in `simulator/scenarios/state_space_test.cpp`, on simulated disks with a capacity.
