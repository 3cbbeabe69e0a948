# Histories of a night

**Problem.** Only their authors had used compute nodes, data sets, delivery, thinning, run control, the queue, tokens, logs and command models, each in a test of its own.
`tests/history --night` uses all of them at once, while storage nodes, compute nodes and the store fail.

**Command models have their own client.** The other checks compare float64 files with the in-process executor. A counter in `sh` has a closed form instead, so its check needs no part of the product.

## What the histories found

Eight histories, three of them with `--procedures`, had 257 runs, of which 196 were thinned, 20 more of a command model, 80,237 requests and 1,301 faults. None showed a loss or a
wrong answer. They used 5 or 7 storage nodes, heartbeats of 200 ms, and restarts of at most 20 MB; full disks and a bucket were not among them.

| Find | Outcome |
|---|---|
| `keep_every_slices = 1` showed `thinned: false` forever | The status omits the fields. |
| A data set's deletion overtook a submission, which left a cancelled run under its request ID. Every later submission with that ID said "import it again", although that had been done. | The message asks for a new request ID. |
| A run failed 30 s after a part was lost, although its status asked for the import to be repeated | It waits 12 h, since nobody reads a status at night. It frees its slots after 30 s, so the wait costs only its entry among the started runs. |
| A node was killed while it delivered a command model's restart, and its temporary file stayed in `slice_00003/state/`. A continuation reads every file there. | The next writer of that directory removes it. |

## Violations that were the checker's

- A held run, and a retry that waits in the queue, are `queued` although they have saved slices. One such retry saved a further slice, probably because the replay of a lost
  one went on to its successor. The check therefore takes only the state `running` as a retry's start.
- A continuation keeps its initial state after its predecessor is deleted.
- The roster shows a killed compute node as alive for a few heartbeat intervals.
