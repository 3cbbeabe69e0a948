# Checking the guarantees from outside

## Problem

The simulator runs the production protocol, but not sockets, SQLite, workers, the HTTP API or the
client, and its checks were written with the protocol's source at hand. A misreading shared by code and
check would pass. The history checker was therefore written from the design and docs/ alone.

## Options

| Option | Decision |
|---|---|
| A general linearizability search over a model of the API | Not built. A run's visible state only grows: saved count, then one outcome, then deleted. For such a state it is enough to compare each response with the most advanced one that ended before it started: one sort per run, and a violation names two responses. |
| Checks inside the clients | Rejected. A recorded file can be checked again after a check is corrected, and falsified to test the checks. Checking 9,388 operations took 21 s, references included. |
| Comparing with a fault-free cluster run | Rejected for `run --in-process`, which shares no protocol code with the cluster. True errors come from the bytes of `serial`, not from `verify`. |
| Trusting `holders` and `degraded_slice_count` for guarantee 2 | Not enough: both are the system's own claim. The checker also hashes the blob files of all disks, after a power loss and before any node restarts. |

## Wrong guesses

**"Every reported slice lists two holders."** The first local run broke this four times. In the case
traced, `holders` went from two nodes to one when the wiped node rejoined, and had two again 0.6 s later.
The API documents the present holders, so the system was right and the check wrong. The check now
discounts only disks wiped since the run's submission, and none in the final audit. To compensate, the
local run gained the count of intact files on the disks.

**"Both holders of a slice were destroyed."** In the first trial on real machines the slice was picked
from a listing, and a client deleted its run 15 s before the machines went. The history showed that; the
verdict did not. A fault's coverage has to be confirmed from the record.

**One grid.** That trial used only 12 KB states, and blobs above 256 KiB take another path between nodes.
The workload now includes 295 KB states.

## First trial on real machines

32 one-core machines, with the fault phases of docs/guarantees.md and sleeping solves: 82 runs, 3,379 slices,
no violation. After the first destroyed machine, the nodes' counters added up to 3,405 stolen and 106
hedged tasks, 818 takeovers and 492 repaired copies.

| Measure | Result |
|---|---|
| One machine destroyed | Slices degraded after 6.2 s, none after 13.8 s |
| Two destroyed | 193 degraded, 4 after 13.3 s, none after 25.2 s |
| Slice 100's daemon paused in its middle solve | Repeated elsewhere after 6.1 s; slice 101 resumed after 6.6 s |
| Its substitute paused too, in the 3 s fine solve | Repeated after 5.8 s; slice 101 resumed after 9.2 s |
| Power loss on all | The restarted nodes discarded torn blobs (359 log lines over the whole trial), and every reported slice had two intact files |

## Violations

The real machines and the local runs at a 100 or 200 ms heartbeat found none. All three came from five
nodes at a 50 ms heartbeat on an overloaded host, with about six faults per second
(`local --nodes 5 --heartbeat-interval-ms 50 --solve-s 0.03 --slices 10 --duration-s 40`), or from
stressing what those runs showed. Two were in code that the simulator replaces, and the third in a
configuration that it assumed away.

| Seen | Cause | Fix |
|---|---|---|
| A run failed with `nondeterministic_model` (1 of 12 histories). | A worker verified its mapped inputs once, and a blob was damaged during the task. Here a second computation exposed it; a first one would have been certified. | Verify again after the task. `InputDamagedDuringTheSolveGivesNoResult` fails without it. |
| Downloads had status 200 and wrong bytes (5 in 4 histories that corrupted two disks every 150 ms). | The same gap between verification and use, in the API. | Verify the bytes that are sent, and withhold the last chunk on a mismatch. |
| Acknowledged runs were "unknown" (2 of 15 histories). | The first seed restarted with an empty disk, got no answer in time, and founded a cluster of one. | A node that has reached no other seed answers "unavailable". Two empty nodes could still found one together, which 49cb478 fixed. |

The first could not be reproduced at first, because the injector overwrote a blob's first byte. That is
a land cell, which the solvers ignore. With random offsets the old build failed again in one 40 s run.

## Second trial on real machines

At a10b8ef, after the three fixes, with spinning solves and both grids; docs/guarantees.md has the
figures. This time the destroyed pair was chosen from a run that no client deletes, and the history
confirms that three more slices of undeleted runs had exactly these two holders. The rule that a node
serves clients only once it knows more than half its seed count (49cb478) is later than this trial.

A third trial followed that change, at 37f5e18, on 32 machines with `--seed 77 --duration-s 135`: a pause,
a kill, a power loss, a two-way and a one-way partition, two machines destroyed together, and a power
loss on all. Its 51 runs and 1,841 slices show no violation. The destroyed pair was not chosen to be a
slice's holders, and the disks were not scanned. The simulator's 100,000 seeds passed at 49cb478.

## Lost record holders

Holders were killed for good or wiped in the middle of a run, on local clusters with a 200 ms heartbeat.
"Unavailable" means for the whole 30 s of the trial.

| Holders | Lost | Then | Result |
|---|---|---|---|
| 5 | 1 | All others restart | Completes |
| 5 | 2 | | Completes |
| 5 | 2 | One or all others restart at once | Unavailable; completes after `cluster remove` |
| 5 | 3 | | Unavailable; completes after `cluster remove` |
| 5 | 3 or 4 | They return with empty disks | Completes |
| 3 | 1 | | Completes |
| 3 | 1 | Another restarts at once | Unavailable; completes after `cluster remove` |

The third and last rows fall short of "completes once faults stop unless a majority of disks is lost".
They are the price of tolerating rolled-back disks: a restarted holder cannot prove that its disk is
current. docs/guarantees.md states the condition.

## Checking the changes after 0.1.0

A comparison of the documents with the checks found three gaps. No state reached 1 MiB, where blobs go
to prepared files; nothing ordered `queued` before `running`; and nothing looked for a deleted run's files.

**`queued`.** The first 30 s history with the new check had 7 violations, and two with slower solves
had 88 and 6. Each node derived the state from its own view of the slices' activity, which is not
monotonic. 5caf502 withdrew the state.

After that, local histories passed with 4 MB states, with 80 nodes (above the connection limit), at a
50 ms heartbeat, and with 0.1.0 daemons that the injected restarts upgraded one by one.

### Fourth trial on real machines

At f2c1d9c, with the faults of docs/guarantees.md; the fifth trial's table has its figures.
In its first 25 s, before any fault, 812
tasks were stolen or pushed and 43 hedged, and 40 of the 881 chain solves of slices with a correction
ran away from their owner. Compression left 70% of the bytes. The three wiped and isolated seeds gave no
definite answer to any of 276 requests. After the power loss every reported slice had two intact files,
and at the end no deleted run had one.

The recorded faults were those of the earlier trials plus the wiped disks, and one check failed: four
submissions were still `unavailable` when the recovery timeout of 180 s ended. The rule behind it is
new (`run-record.md`). A restarted voter may have an old disk, so with two of five first holders silent,
the other three cannot exclude that those two and the forgetful one created the run. An existing run
replaces dead holders within 14 s, but first holders come from the roster, so this state has no end.

Request IDs refused on 32 local nodes with a 200 ms heartbeat, three of them killed for good:

| After | 0.1.0 | f2c1d9c |
|---|---|---|
| The three kills | 0 of 200 | 0 of 200 |
| A restart of all others | 0 of 200 | 3 of 200, and 12 of 400 |
| Also one wiped disk | Not run | 50 of 400 |
| `cluster remove` of the three | 0 of 200 | 0 of 200, and 0 of 400 |

| Option | Decision |
|---|---|
| Count long-dead members as having answered | Rejected: it is the timeout that let one request ID create two runs. |
| Settle a roster that suspends dead members, so that they stop being first holders | Not built. We took it for the complete fix, wrongly ([run-record.md](run-record.md#sixteen-voters)). |
| Redraw a random request ID after a failed submission | Unsafe: the failed attempt may still create the run. |
| Redraw it before the first attempt, if its status is 503 | Built, in the CLI. The probe needs four of five answers, so it would fail for every ID of a small cluster with a node down; it runs only above five nodes, with two or more down. |

With the redraw, three batches of 40 jobs were accepted whole in the "wiped" state, with 1, 8 and 4 IDs
replaced; with `--request-id`, 35 of 40 were. The Python client leaves the ID to the CLI for a job file,
and for a mapping while a node is dead. Explicit request IDs, such as this checker's, remained affected
until creation got its own voters. The check was left as it is.

One more observation: after the repair, `holders` named the destroyed machines beside the two new
copies for the remaining 5 minutes. `check_holders` cannot tell those apart; the disk scans can.

### Fifth trial on real machines

At fc9d6f6, whose executables are those of 1ad9e1a, by a checker who wrote none of the code. The command,
seed, workload and six fault steps are those of docs/guarantees.md. The fourth trial's fault schedule
had not been saved, so its nodes and times were reconstructed from the node logs. Those do not show the
packet loss, which was now 5% on every server for 16 s, or the direction of the one-way partition.

| Measure | Fourth, f2c1d9c | Fifth, fc9d6f6 |
|---|---|---|
| Runs, slices, requests | 167, 5,244, 31,226 | 164, 5,196, 31,034 |
| Failed checks, of 20 | `check_request_ids` | `check_request_ids` |
| Request IDs refused after the power loss | 4 of 42 | 4 of 38 |
| Repair after one destroyed machine | 14.3 s | 14.0 s |
| Repair after both holders are destroyed | 28.1 s | 31.5 s |
| Slice 101 resumes; the paused solve restarts | 8.7 s; 5.6 s | 8.8 s; 5.8 s |
| Takeovers in 45 s of spinning solves | 0 | 0 |

The destroyed pair were the only holders of slice 5 of the run with 16 MB states, whose 96 slices had the
fault-free bytes. Degraded slices fell from 318 to 5 within 14.2 s, and the last took until 31.5 s. The
three wiped and isolated seeds gave no definite answer to any of 324 requests. Both scans of the 29 disks
passed; the second was taken within about 3 minutes of the audit, and before any removal.

All four refused IDs were first submitted after the last wipe. One had two destroyed machines among its
first holders. The other three had one destroyed machine and the wiped node, which was running again, so
these IDs needed only one dead machine among their holders. The 503 message lists such a node twice, as
`node21 (down), node21`, for its old and its new disk, and advises restarting what is down.

After the audit the four were still refused. `parareal cluster remove` of the three destroyed machines
took 0.1, 0.0 and 4.2 s. Each ID was then submitted through all 29 nodes concurrently, half with its job
and half with a conflicting one. Within 2.3 s each had exactly one run, and every request with the other
job got 409. All four were complete 12.6 s after the removal and were listed once. That separate history
passed `check`, without disk scans.

### Sixth trial on real machines

At c379c29, with 16 voters, the bypass of late nodes and the new placement, by a checker who wrote none
of the code. The command, seed, workload, checks and six fault steps are those of the fifth trial, and it
was run once. All 20 checks passed.

| Measure | Fifth, fc9d6f6 | Sixth, c379c29 |
|---|---|---|
| Runs, slices, requests | 164, 5,196, 31,034 | 184, 5,720, 30,147 |
| Failed checks, of 20 | `check_request_ids` | None |
| Request IDs refused after the power loss | 4 of 38 | 0 of 49, of which 28 followed the last wipe |
| Runs created with a destroyed record holder | 21 of 93 | 0 of 119 |
| Reported certificates that name a destroyed machine beside two live holders | 500 of 11,122 | 0 of 11,665 |
| Repair after one destroyed machine | 14.0 s | 14.4 s |
| Repair after both holders are destroyed | 31.5 s | 26.6 s |
| Slice 101 resumes; the paused solve restarts | 8.8 s; 5.8 s | 4.6 s; 1.3 s |
| Takeovers in 45 s of spinning 15 s solves | 0 | 0 |
| Takeovers in 30 s of spinning 2 s solves | Not run | 0 |
| Sum of `takeovers_total` between steps 3 and 4 | 1,724 | 2,830 |

No `check_` function covers the two rows on destroyed machines. They were counted in both histories, for
requests that started at least 10 s after a machine was destroyed. The last row is probably the cost of
the bypass, since every pause and partition now moves slices earlier; we did not isolate it. Without
faults it cost nothing: eight runs of 2 s solves kept the 32 cores over 90% busy, and none of their 1,454
tasks was hedged or ran on two nodes.

When it was chosen, the destroyed pair were the only holders of slice 3 of the run with 16 MB states, and
of seven slices of complete runs; one of them also held the former's record. Degraded slices fell from 270
to 9 within 14.4 s. The three wiped and isolated seeds gave no definite answer to any of 342 requests. Both
scans of the 29 disks passed; the second came 18 s after the audit. The nodes discarded 112 torn blobs,
each on a node that had lost power. After the power loss on all, no request ID waited longer than 5.9 s,
the restart included.

The fifth trial's schedule had not been saved either. This one was reconstructed from its history and
node logs, which do not always tell a kill from a power loss, or the direction of the one-way partition.
Steps 4 to 6 came 35 s later than in the fifth trial, at the same intervals. Times are seconds of load,
and numbers are servers, of which 0 to 4 are the seeds.

| Fault | Servers and times |
|---|---|
| Kill, until the restart | 5: 27.5 to 36.5. 0: 70.5 to 78.5. |
| Pause | 11: 29.5 to 39. 22: 45 to 58. 29: 91.5 to 109. 4: 162 to 170. |
| Power loss, until the restart | 17: 34 to 37.5. 3: 52 to 64.5. 14: 84.5 to 94.5. 15: 86 to 90.5. 26: 166 to 171.5. |
| Two-way partition | 0 to 12 against the rest: 41 to 55. |
| One-way partition | What 20 to 27 send to the rest is lost: 67 to 80. |
| 5% packet loss | All: 82 to 98. |
| Three-way partition | By number modulo 3: 99 to 113. |
| Step 2 | 0 to 2 are cut off from 125 to 153.5, killed at 127 to 129, and restarted empty 3.5 s later. |
| Step 3 | 13: 200. |
| Step 4 | The further run is submitted at 259. 9 and 20: 309.5. |
| Step 5 | All: 379. Scan and restart from 382. |
| Step 6 | 21 is killed at 424 and restarted empty at 427. The load ends at 476. |

Local trials at the same commit, with a 200 ms heartbeat:

| Trial | Result |
|---|---|
| 32 nodes: three killed for good, all others restarted, one disk wiped | 0 of 400 request IDs refused, against 50 at f2c1d9c |
| Four more killed for good, and all others restarted again | 0 of 400 |
| 20 nodes upgraded one by one from f0fd388, under the checker's load | The history passed. Two throughput and two latency runs were active throughout. After each node, old and new clients submitted jobs and repeated each other's request IDs. All 84 of these runs had the bytes of f0fd388's in-process executor. |

With the later fixes to storage and the run record, up to c7eff54,
`local --nodes 20 --duration-s 60 --seed 7` passed: 219 runs, 2,525 slices and 83 faults.

### Seventh trial on real machines

At 8913980, after the fixes to the run record, storage and regeneration, by a checker who wrote none of
the code. It was run once, with the sixth trial's command, seed, workload, checks and schedule. Step 4
destroyed 6 and 23 at 305 s, and the later steps kept their intervals. All 20 checks passed, with both
scans of the 29 disks.

| Measure | Sixth, c379c29 | Seventh, 8913980 |
|---|---|---|
| Runs, slices, requests | 184, 5,720, 30,147 | 172, 5,377, 28,716 |
| Request IDs refused after the power loss | 0 of 49 | 0 of 26, of which 12 followed the last wipe |
| Runs created with a destroyed record holder | 0 of 119 | 0 of 102 |
| Reported certificates that name a destroyed machine beside two live holders | 0 of 11,665 | 0 of 10,916 |
| Definite answers of the wiped and isolated seeds | 0 of 342 | 0 of 327 |
| Repair after one destroyed machine | 14.4 s | 13.7 s |
| Repair after both holders are destroyed | 26.6 s | 20.8 s |
| Torn blobs discarded | 112 | 234 |
| The run with 16 MB states, from submission to completion | 133 s | 217 s |
| Slice 101 resumes; the paused solve restarts | 4.6 s; 1.3 s | 4.8 s; 1.5 s |
| Takeovers with spinning 15 s solves; with 2 s solves | 0; 0 | 0; 0 |

The destroyed pair were the only holders of slice 5 of the run with 16 MB states and of five slices of
complete runs, and one of them held the former's record. The last two rows were measured after the
history, on 29 machines, once the destroyed ones were removed. The sixth trial had measured them on 32.

The run with 16 MB states had 80 of 96 slices at the power loss on all, and the other 16 took 94 s after
the restart. In 12 of them a task failed on a torn blob. In the five whose traces we read, it was the
correction, which runs only when the previous slice has sent its output. The solves that followed were
therefore serial, at about 5 s per slice. The bytes were right. Verifying the blobs of unfinished slices
at startup should let these solves run in parallel; that is not built. The sixth trial's run ended 14 s
after its power loss. We did not repeat either trial to separate the timing of the fault from the commits.

One task failed with `the model died of signal 9` as server 29 resumed from its pause. Its run completed.
We did not find the sender of the signal.

## The last trial of 0dc9f34 on real machines

The cluster was 32 one-core virtual machines with default settings, and the clients ran on another.
Each figure is from one trial. Processor speeds differ between such machines by up to a factor of 2.

```sh
python3 -m tests.history record history.jsonl --config client.toml --duration-s 900 \
  --analysts 10 --readers 12 --slices 64 --solve-s 0.6 --cost-mode spin --largest-grid 128 128 32
```

The load lasted 8 minutes, with states of up to 4 MB. The faults under it were, in order:

1. Overlapping kills, pauses, power losses, packet loss, and two-way, three-way and one-way partitions.
2. The first three seeds cut off and restarted with empty disks.
3. One machine destroyed.
4. Both holders of saved slices destroyed at once, during a further run of 96 slices with 16 MB states.
5. A power loss on all machines. Their disks were scanned before the nodes restarted.
6. Another disk wiped. The destroyed machines were not removed until the history had ended.

The last three rows are separate trials on the 29 remaining machines.

| Measure | Result |
|---|---|
| History | 172 runs, 5,377 slices and 28,716 requests. All 20 checks passed. Every run that no client cancelled or deleted completed with the fault-free bytes, as did the further run. |
| Submissions | Every request ID gave exactly one run, including the 26 after the power loss. |
| Two copies of every slice again, after one machine is destroyed | 13.7 s |
| The same after both holders are destroyed, recomputation of 16 MB states included | 20.8 s |
| Slice 101 resumes after slice 100's node is paused for good during a 3 s fine solve | 4.8 s: 1.5 s until the solve restarts elsewhere, and the solve |
| Takeovers during 45 s of spinning 15 s solves, without faults | 0 |
| Takeovers during 30 s of spinning 2 s solves, without faults | 0, and none of 1,480 tasks ran twice |

About 14 s of each repair is detection. A machine that holds many full-size states adds their transfers.
The 3 s solve restarts so early because its run [bypasses a late node](../docs/internals/architecture.md#membership). A
solve of 4.5 s or more waits until the node counts as dead, which takes about 6 s.

A power loss on all machines can slow the runs that it interrupts. A node finds a torn intermediate state
only when it reads it, so the slices that were in progress may be recomputed one after another. The
further run's last 16 slices took 94 s after the restart, with 3.9 s fine solves.

## Checking gangs, relays and the group of 16

**Real processes.** Ten runs on seven slots leave no room for gangs, so the local cluster now has several
slots per node, and the summary counts the split runs. Three histories on one overloaded host
(`local --solve-s 0.3 --readers 2`, seeds 101 to 103, 5 or 6 analysts, 90 to 180 s) had 254 runs, of which 203
were split, and 2,885 slices. There were 116 kills, 113 pauses and 175 corrupt data directories, and no violation.

**Stalls.** Three of 11,000 new seeds failed, on three successive builds. So did two fixed seeds, once a fix had
changed their random streams. Reading the gang's code and failing every split solve gave the last two rows.

| Fault | Fix |
|---|---|
| A hung thief renewed its grant forever, and no third node could hedge. | A grant has a time limit. |
| A hung node stole back the solve of the slice that had just left it. | No grant goes to a node that declined the slice. |
| A node missed a peer's refutation and pulled tables only from that peer, over a one-way link. The two named different owners. | Pulls from dead nodes no longer displace the others. |
| In that seed, a suspicion refuted within one tick was repeated three times a second. | A suspicion restarts the timeout. |
| The replay of an ended run has no timing, so a hung node gets the stall timeout of 15 minutes. The simulated client gives up after 5. | **None yet**; see below. |
| A leader that was replaced before the record had its `split_changes_result` lost it. | The demand carries it to the next leader. |
| When every collector failed, 22 slices took as long as 45 serial solves, and node after node got a model fault. | Gangs back off across leaders: at most 1.1 times the serial time. |

A stall timeout of 30 s for a fetch without a timing fixed that seed, and was reverted. A saved slice's former
owner cancels its task 10 s after the move, so the replay of two 80 s solves went from 206 s to over 300 s.
The record should keep the solve time instead.

**Rewritten tests.** Planted bugs measured their strictness better than reading did. With seven holders, a side of
three can answer no client, so "one of the two sides gets an error" held even when both had decided a value, and
`large-odd-group-needs-only-a-majority` went undetected. Those tests now count the decisions in the messages.
`OldHolderDiskTest` missed `holder-with-an-old-disk-starts-afresh`. We guessed that it lacked voters that are no
holders, but adding them changed nothing: the holder's merge of the others' votes masks that bug there.
`RefusedVoteDoesNotMakeAHolderWithAnOldDiskCaughtUp` detects it. Relays masked no planted bug;
`read-without-write-back` is detected at seed 1,436.

**Masked planted bugs.** Two of 62 later survived their tests. `large-odd-group-needs-only-a-majority` is still a bug, since three of seven nodes
answer a list: `MinorityListOmitsNoRunThatTheMajorityAcknowledged` detects it. `CorruptCopiesOnDrainingNodesAreUnlistedBeforeTheirReplay` blocks
the replay, and so detects `draining-node-keeps-a-missing-copy`.
