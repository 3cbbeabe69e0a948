# hang-6: failovers and timeouts cancelled a recomputation

**Found by** independent tests of storage and of untried leads, each run by a model.

**Symptom.** A command or queued continuation that needed a lost output waited without end once a solve took over 10 heartbeat
intervals. A solve of 500 s was cancelled after 480 s.

**Cause.** Whichever node was asked ran the solve. It cancelled it 10 intervals after its own last request, and after the stall
timeout. Clients, continuations and the repair all move from node to node.

**Fix.** `BlobRecomputation` passes the solve to a node that depends only on the run and the slice, and that has the model. All
requests therefore share one solve and renew its priority. A solve that has started runs until the blob exists or the run is
deleted, and its output is pinned. A long solve is hedged on one more node at each doubling of its time. A node keeps a replay
going for 600 intervals after its last request. No client changed, so other HTTP clients gain too.

A replay had the same fault. A stall moved its slice, the former owner got no more demands, and it dropped the slice with its
solve. The new owner now sends it `ReplayDemand` for as long as the slice is needed.

**Rejected without a trial.** Clients that stay on one node: a full node would hold them forever, and continuations would still
move. Letting every asked node finish a solve of its own: one fetch would start 40 solves in 211 s.

**Cost.** The solver's copy may be a third one, which stays until the run is deleted. Without a timing of the run, a solve of over
240 s runs twice, and one of over 480 s three times. Such hedges compete for slots: on five simulated nodes, a replay of two
solves of 3,000 s took 6,565 s.

**Tests.** `LongRecomputationTest` at 211, 500 and 3,000 intervals per solve,
`RepairTest.HungRecomputationIsHedgedAndThenEnded`, and `tests/cluster/test_long_recomputation.py`.
