# promise-13: a slow node got a model fault

**Found by** a reading of the journal, and shown by an independent test, both by a model.

**Symptom.** One solve that took 300 s instead of 0.3 s gave its node a model fault, although that node solved other slices meanwhile.

**Cause.** A task that outlasted its hedge by a factor of eight, and by 60 s, counted as proof of a hung node.

**Fix.** If the node finishes a later fine solve of the same model, the late task is cancelled without a fault.

**Cost.** A node on which only some solves hang keeps getting work. Each such solve is hedged.

**Test.** `test_slow_node_is_not_blamed_for_model_fault`.

**Open.** A node on which every solve is that slow still gets the fault; `tests/known_issues/test_slow_node.py` shows it. A model
reports no progress within a solve. Until one ends, that node thus gives the same events as a hung one, which must be avoided and
shown (`BlameTest.OnlyTheHungNodeIsBlamed`). Any timeout only moves the boundary, and another name for the fault would change nothing.

## The limit on active runs was exceeded

**Symptom.** While the first node was paused, concurrent submissions made 259 runs active.

**Cause.** If the node that grants reservations did not answer, each submitting node counted for itself.

**Fix.** They ask the next live node of the roster, and so agree on one. Only after three silent nodes do they decide alone.

**Cost.** A submission waits 3 s for each of those nodes that is not suspected yet.

**Test.** `test_active_run_limit_holds_while_first_nodes_are_paused`.

**Open.** A partition, or the outdated catalog of a first node that has just resumed, can still let the limit be exceeded
(`test_active_run_limit_holds_when_first_node_resumes`). An exact limit needs a quorum for each reservation, which was not tried.
A partition of two of five nodes exceeds it if it ends while they await the votes for a run that they reserved.
`test_active_run_limit_holds_across_a_short_partition` reached 257 to 259 runs in five of eight trials. Longer partitions, and one isolated node of three, did not exceed it.
The minority's refused submissions keep their reservations for 60 heartbeat intervals, so its first node then reported up to 340 active runs although 256 had been accepted.
