# Keeping wide solves on their nodes

**Problem.** A sequential run's solve followed its slices' owners from node to node. Each slice waited for a transfer of the restart, and for room on a node that was chosen by a hash.

| Option | Verdict |
|---|---|
| One node owns all slices | Rejected on paper: one disk gets every restart, and owners must agree on each move |
| A gang of one wide member | Rejected on paper: its coordinator scatters arrays, which a command model does not have |
| The solver starts the next slice unasked, and the owner claims it (chosen) | Ownership, saving and recovery are unchanged. A wrong guess wastes one solve. |

Balancing needed nothing new: a waiting run with more remaining time takes the slots, so runs take turns and end together. A thief now needs room for the whole width.

**A wrong guess.** Hedges should have moved runs from slow nodes to idle fast ones. But a node's speed is its time relative to a run's fastest solve, so a run that never moves shows
every node as the fastest. With 18 equal runs on nodes with speeds spread 2x, the last ended after 1.28 h, on the slowest node. Leaving three slices to their owners, and
an explicit move to a faster node, gave 1.11 h. A run never swaps with a slower run on a faster node, which would give about 0.9 h.

Simulated, with widths of 4, 8 and 16, 40 slices of 57 to 113 s, restarts of 250 MB and speeds spread 2x:

    parareal-simulate night --case DN --grid 8 8 4 --no-splitting --scheme method=sequential --slots-per-solve 4,8,16 --slots 16,8,32,16 \
      --nodes 12 --runs 36 --steps 4000 --slices 40 --step-cost-us 800000 --cost-spread 2 --speed-spread 2 --state-mb 250 --state-cpu-ms 200 --heartbeat-s 4

| Night | Makespan / floor, without the moves to faster nodes | With them | Solves that moved |
|---|---|---|---|
| 36 runs on 12 nodes | 1.157 | 1.109 | 33% |
| 24 on 8 | 1.122 | 1.152 | 32% |
| 24 on 8 nodes of 16 slots | 1.119 | 1.133 | 34% |
| 42 on 15, of which 3 are replaced | 1.340 | 1.140 | 33% |
| One run, over its serial time | 1.003 | 1.006 | 7% |

The forecast adds 8% for slots into which no waiting solve fits. Without it, `plan` gave 0.84 to 0.90 of these makespans.
