# Run control: update, hold and retry

## Problem

In the user trial, a run could not be reprioritised, held or resumed. A cancelled run with 8 of 24 slices saved was submitted again from slice 0, and its
queued continuations failed. No option below was built besides the chosen one, so the comparisons are arguments, not measurements.

## Where a change is stored

| Option | Verdict |
|---|---|
| Edit the job in the register | The job's hash identifies its slices: a new hash erases them, and running nodes report `duplicate_run`. A repeated submission would also be "another job". |
| A table of its own, last writer wins | It needs clocks to order changes, and an expiry could be decided beside a longer retention. |
| **Overrides in the register's summary** | The catalog takes them to every node, and an expiry competes with them for the same version. Only changed runs have the field. |

A request names the control version that its client has read. A change that alters no value must still increment it: a `hold` times out on a paused node, the
user sends `release`, which finds nothing to release, and the node wakes up. A request ID for recognising a repeat proved unnecessary, since "the version is higher and
the run has these values" is the same answer to the client. The clients do not read again after a conflict, because that could apply an old intention over a colleague's later change.

## Hold

Suspending the tasks would keep unsaved work, but also the workers' memory and the slices' polling, for any number of held runs. Instead, nodes drop a held run's
unsaved slices, and a release is the existing recovery from the loss of all owners. It needed one condition each in the slice, its host, the ledger and the holder.

At first a release started its run at once. Holding 1,500 members one after another let the queue start each next one just before its own hold, and their release then left 1,440
runs started on 5 slots, where the limit is 32. A released run now waits for the queue. That is a flag of its own, since compute nodes know no run that awaits its first start, and would miss the hold.
Its test then started 33 to 35 runs, because a change of control spread only with the next heartbeat. It now spreads at once, like a start.

`state` has five documented values, and clients take an unknown one for an end, so a held run is `queued` with `held`. The Python iterator skipped the slices of
queued runs, and would have hidden those of a held one.

## Retry

| Option | Verdict |
|---|---|
| Set the failed run running again | A run would have two outcomes. |
| A continuation from the last saved slice | Other slice boundaries and a new first sweep give other bits, and a mean that spans the boundary is split. |
| Refer to the source's slices | Deleting the source would need reference counts across records. |
| Copy the entries with unconfirmed copies, and let the repair pin them | Slices would be reported as saved before any pin exists. |
| The node that serves the request imports | Its crash leaves a half-made run, and a large run outlasts the request. |
| **The retry's holder imports, and then records** | Blobs are shared by digest, so the usual cost is one hash of each copy. Whatever is missed is computed. |

Wrong first assumption: that the saved slices suffice. An ended run released its checkpoints, so every method but the sequential one would have replayed from slice 0. Failed and
cancelled runs now keep them, at the cost of disk space until deletion. Keeping only the last one would be enough, but a pin names no slice, and a node releases pins from the
summary alone. This is the first thing to change if cancelled runs fill disks.

A thinned source lacks some states, so its retry starts with the same `thinned_slice_count`. The request ID is derived from the source's ID, which makes the whole recursion over
continuations safe to repeat, and lets a continuation find its predecessor's retry.

## What the simulator found

Of 3,000 seeds from 10,000, one failed: two attempts of one retry read the source before and after a change, built different jobs, and the second was refused as "another job". A
conflict now reads the existing retry. Seed 399 found [an older bug](bugs/old-roster-behind-slow-links.md).

With the queue, one of 3,000 seeds from 12,000 failed, and is not fixed. A node declined a slice for a full disk, got it back 6 s later, and solved it again although its substitute had saved it, since it
polls the progress only every 20 s. That costs one solve, and involves no control request. Asking the record again whenever a slice regains its ownership should end it.

## Measurements

One run each, on 5 local nodes of one slot, on a 32-core host with a load average of 80.

| Operation | Time |
|---|---|
| `retry` of a multilevel run with 155 of 256 slices of 393 KB saved, into a full queue | 1.8 s, with all slices imported. After the deletion of its source, it ended with the digests of an uninterrupted run. |
| `hold` of 1,500 members | 8.6 s |
| `retry` of 1,429 members; `delete` of all 2,929 runs | 19 s; 29 s |
| `list --ensembles`; `list --ensemble` of 1,500 members | 0.03 s; 0.3 s |
