# hang-45: a faulty node's probes delayed its own slices

**Found by** simulator seed 163, once half of the seeds unloaded their records, which shifted its events.

**Symptom.** Of two nodes, one had hung workers and a model fault. The other had declined four slices after its workers were killed, so
the faulty node owned them. The run gained three slices in an hour.

**Cause.** Each task hung, and its hedge finished elsewhere. The hung copy then stayed as a probe for 60 s of active time, to show a fault that
the node had already. Several probes took turns on the only slot. The slice's next task did not start, so it got no hedge, and the time in
the queue does not count as a stall.

**Fix.** A node that takes no work of the model cancels an overtaken task. The run now ends after 581 s.

**First guess.** The log also showed hedges that were repeated three times: the owner had just been refused the output's blob by the node that then
computed it, and did not ask again. A result now clears those refusals. That alone did not end the run.

**Test.** `SeedRunTest`. There is no scripted scenario, so a later change of the event order can lose this case.
