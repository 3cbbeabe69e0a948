# Deterministic simulation

## Problem

The guarantees must hold under orders of faults that a real cluster meets once in years. The Node does
no I/O, so it can run under a simulated `Environment`. The open questions were what a simulated worker
computes, what the checker may look at, and how faults are mixed.

## Choices

**Results are looked up, not computed.** The first plan was to call `execute_task` with a memo. The
in-process executor already returns every task's result, and the set of tasks does not depend on
timing, so a table is enough. A blob is then only a digest, the same code replays a night of 16 MB
states, and a task outside the table is itself a violation: that is what detects a stale iterate, at
the moment it is used. The price is that the oracle shares the slice's code with the cluster. A bug
planted in the acceptance rule would change both alike, so each reference run is also compared with
the serial solve.

**The checker sees only answers and disks.** It reads no protocol state, so it survived every change to
the protocol. "Fsynced twice" is checked as: durable copies plus copies that a fault destroyed cover
two failure domains, when a slice is first seen and whenever a node removes a blob.

**A few fault kinds at a high rate** (swarm testing) instead of all at a low one. This was not
measured against an even mix.

## What the seeds found

The first 3,000 seeds had 489 failures. About 420 were wrong expectations in the checker: a dead
node's copies stay listed in case it returns, a lost start state is regenerated only on request, and
a cluster of three needs its destroyed node removed (`run-record.md`). The rest, in order of discovery:

| Fault in the protocol | Frequency | Fix |
|---|---|---|
| A list omitted an acknowledged run after a power loss, pause or partition | 57 in 3,000 | Ask the neighbours first |
| A recomputed blob replaced a corrupt file and kept its "durable" state | About 1 in 1,000 | Sync a blob again whenever it is written |
| Reactivating a node lost to its earlier drain | 8 in 3,000 | Order mode changes by wall time as well |
| A listed start state that no node had blocked its slice's repair | 1 in 3,000, and again 1 in 25,000 | Drop every unconfirmed copy after a refusal. The first fix dropped only those on draining nodes. |
| A run whose survivors lacked its latest register never ended | 1 in 3,000, and again 1 in 25,000 | Holders say so, and the run fails with `record_lost` |
| A report of a lost copy was overwritten, or came too early | 2 in 12,000 | Renew the boot ID instead, which deleted the reports altogether |
| Nodes that were all waiting to join became a cluster after a restart | 2 in 25,000 | Store that a node has joined |
| New first holders called an older run unknown | 1 in 25,000 | A new node's denial counts only if all five agree |
| New first holders created a run again; its slices mixed two problems, or disagreed on their owners | 3 in 100,000 | The same rule for votes, and a hash of the definition in the run's messages |
| The same after a voter was removed, or lost its disk | 1 in 100,000 each | One more vote for 60 s |
| All holders were replaced before a new one had the inputs | 1 in 100,000 | Holders change only while a quorum has them |
| With a majority of disks lost: complete without certificates, or unavailable for ever | 3 in 100,000, and again 2 | `record_lost` |

No client saw a wrong certificate or a slice with fewer than two fsynced copies, but the run that was
created twice could have produced the former. It appeared only after 38,000 seeds.

### Listing

A strictly complete list must hear a member of every run's majority, which means all but two nodes.

| Option | Why not |
|---|---|
| Refuse unless all but two answer | Three dead nodes of 512 would stop `list` and the status page |
| Ask every live node | 1,000 connections for each list |
| Five fixed witnesses store every submission | A global vote, and the set shifts as nodes join |

The list asks its at most 16 neighbours, which up to 17 nodes is everyone, and says whether everyone
answered. The checker demands completeness if so, and always once faults have stopped.

### New nodes as first holders

A run's first holders depend on the roster, so two nodes with different rosters can each find a
majority. The first decision was to leave this as an assumption, since ignoring new nodes would block
submissions in any cluster with a dead member. Three seeds then showed that two joins during a
partition are enough. A new node now counts once it has merged every neighbour's tables, which takes a
tick or two in a healthy cluster, or after 60 s. The timeout bounds the blocking and leaves a gap, in
which the run fails explicitly. Publishing the flag in the roster and choosing among established
members would close more of the gap, at the price of one more rumor per join; it was not built. A handover
without timeouts later replaced this rule (`run-record.md`).

### Longer faults and larger joins

With the handover, the generator gained periods of up to 288 s and joins of up to six nodes on one side
of a partition. Of 55,000 seeds, two failed, both because the generator broke its own assumptions and
neither with a wrong answer. In one, every seed of a joining node was destroyed or removed. In the other,
a cluster of two failure domains grew during a partition, and one of a run's two holders was destroyed
2 s after it healed, before the record had a third. The generator now spares one seed from destruction
and removal, and waits after such growth as it does after a data loss.

An independent review replayed both at 352641f, and agrees that the generator was wrong.

- **Seed 22665.** The joining node sent requests to its five seeds for 300 s. Three were removed and two
  destroyed, against the assumption of one surviving seed that 0.1.0 already stated. Only one random node
  per period is now spared.
- **Seed 14479.** One of two holders is not a majority, so the run was `unavailable` and named the holder.
  The seed passes if the operator removes the destroyed machine.

The 30 s wait is slightly less strict than necessary: it omits that fault instead of requiring recovery
after `cluster remove`. An uncommitted variant of f2c1d9c without the wait, in which the operator removes
destroyed machines in the period after such growth, passed `seeds --first 700000 --count 10000`. It had
388 such periods.

## Planted bugs

Seeds, or the comparison with the serial solve, detect 16 of the mutations, most within 100 seeds. "Read without write-back" needed
3,766. "Vote before catching up" was not detected in 7,700: it needs a cancel decided by a bare
majority, a rollback of one member and the loss of the other, so it has a scripted test. That bug
first seemed to be caught, by a seed that failed for an unrelated reason. Read the message, not only
the exit code.

## Cost of the night

Heartbeats dominate: 512 nodes with 16 neighbours each. At a 10 s interval the night did not finish in
280 s, with half of the time in string-keyed trees of the roster and the load table. Both are hashed
now, in production too, and the remaining profile is flat. On 128 nodes, intervals of 30 s and 100 s
gave makespans of 6.42 h and 6.36 h, so the default is 60 s.

## Forecast

A plain maximum of work / (0.95 x slots) and the run's latency predicted 5.92 h for windowed nights that
took 6.42 h on 128 nodes and 6.56 h on 512. The error is largest where the two bounds are close, since
the start and the tail leave slots idle. A norm of the two bounds covers that with one constant: by
calculation from three nights, order 3 overestimates the multilevel night by 4%, and order 4
underestimates the windowed one by 5%, so it is 3.5.

## The fsync of a replaced file

Seed 36965 was the one failure of 100,000 at f2c1d9c. A blob was corrupted during its fsync, dropped and
received again, and the end of the first fsync was taken for that of the second, so a slice counted as
saved with one durable copy. The daemon was not exposed, because it dropped the event for a replaced
file. But the protocol relied on that same event to leave its state for a rewritten file, so there the
blob could have stayed unsynced for good. Each side had half of the logic.

Making the simulator drop the event too would have hidden both. Instead each sync has an ID, which the
protocol compares, and the daemon's filter and the extra state are gone. `ReplacedBlobTest` covers both
cases, and the simulator's behaviour is unchanged.

## New seeds after a change of the protocol

Any change to the messages gives each seed another history, so "100,000 seeds pass" describes one commit.
After the voters and the new placement, four of seeds 0 to 99,999 failed at c379c29, and one of the next
100,000. Only the last was in new code.

| Seed | Seen | Cause | Fix |
|---|---|---|---|
| 36189 | A run stayed at 4 of 6 slices. | A cut-off holder answered polls with its own count of 6, and was then replaced. The two slices never reported again. | Polls return the count that a majority confirmed. |
| 46800, 62729 | Both copies of an input were lost, with no disk lost. | A restart or a repeated upload fsyncs a saved blob again, and a failed fsync deleted it. The daemon did so too, even for a failed fsync of the directory. | A saved blob is kept, and its fsync repeated. |
| 59166 | A node removed a saved output's second copy. | A rollback restored the file without its pin. The fault had destroyed the copy, and the check was wrong. | A lost pin counts as a destroyed copy. An independent review confirmed that nothing else is excused. |
| 175831 | A request ID stayed unavailable on a healthy cluster. | Its promises counted a roster change that only the proposer's lost disk had known. | A voter refuses a ballot with more changes than it knows. |
| 63647, 269551 | A complete run stayed degraded, or a fetch was never answered. | Four worker deaths failed a slice of a replay. That could not end the ended run, and the slice stayed failed while it was asked for. | The failure expires after 10 s. |
| 212268 | A run stayed at 4 of 5 slices. | A lost state needed two tasks. Whenever its sources were asked again, a pass did not require the first task and cancelled it, every 4 to 7 s. | A blob that no source had stays required. |

The last two rows are from a second round, of seeds 0 to 299,999 at e3c2910, 235,000 of which ran.
The last fault needs solves above 7 s, which the seeds seldom have and real runs always do. A scripted
test with solves of a minute fails at once without the fix.

We therefore tried a variant of the seeds, not committed, with solves of 8 to 30 s and longer timeouts. At
a9ebb4d one of 10,000 failed: a holder that could hear the others but not reach them failed a run with
`input_lost`. Its pending requests had all counted as refusals. An input is now lost only if no holder
that answers has it. Two versions of its test passed without the fix, because a blocked request ends only
once its source counts as dead.

Keeping every blob after a failed fsync would be wrong: Linux marks the pages clean, so after a restart a
file that never reached the disk would pass both the fsync and the verification. Trusting pinned blobs
without a second fsync would skip the verification that a restart needs.

## Nights with large losses

`parareal-simulate losses`, with up to 16 record holders:

| Options | Loss | Nights that finished |
|---|---|---|
| `--domains 512` | 51 of 512 machines | 100 of 100 |
| `--nodes 128 --domains 3` | 13 of 128 | 99 of 100 |
| `--nodes 128 --domains 4` | 13 of 128 | 100 of 100 |
| `--nodes 128 --domains 16` | 13 of 128 | 100 of 100 |
| `--nodes 128 --domains 4 --lost-share 0 --lost-domains 1` | One domain | 100 of 100 |
