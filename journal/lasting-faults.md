# Lasting faults

Every simulated fault used to heal, so nothing showed that a run could wait forever. On real processes,
one broken link stalled 10 of 10 runs, and one node short of memory failed 18 of 18.
[docs/internals/faults.md](../docs/internals/faults.md) has the resulting rules. Real timings below are single runs on a
shared 32-core machine with a load of 15 to 60, in `sleep` cost mode.

## Links: relay, not re-place

Moving a slice repairs one use of a link. Copies, votes, stolen solves and gang results use links too,
and each would need its own rule. A relay below the messenger serves all of them, so moving slices was
not built for this fault.

A 16-slice run on six processes, with a proxy that breaks the link between two consecutive slices:

| Fault | None | Drop | Reset | Drop forward | Drop back | No connect | No connect back | 10 kB/s |
|---|---|---|---|---|---|---|---|---|
| Seconds | 2 | 4 | 4 | 5 | 4 | 8 | 6 | 6 |

What the first version got wrong, all found in the simulator:

- The recipient of a relayed probe adopted its relay. A probe that a slow relay had delayed by 8 s then
  replaced a good route. Now only a timely round trip sets a route.
- Silence was the only trigger, but a delayed stream of heartbeats is never silent. Links in steady use
  are now probed every 30 s.
- Relays were drawn with replacement, under a growing timeout. With one usable relay in four, a 39 s run
  took 113 s. Each is now tried once, the last successful one first.
- A source counted as slow if the relay merely received the state first. On a uniformly slow network
  that made 298 transfers instead of 214. The relay must now deliver in half the time.

## A node without good links

No relay helps a node whose links are all bad, and a gang's halos are never relayed. Such a node now leaves
the work, by a flag in its own roster entry. Seconds from the fault to the end of a 160-slice gang run, on
eight processes behind TCP proxies with default settings; one run each:

| Fault of one node | Before | After | Excluded after |
|---|---|---|---|
| The leader is killed | 118 | 130 | 6 |
| A member has 10 kB/s links | 259 | 130 | 22 |
| The leader has 10 kB/s links | not run | 135 | 22 |
| The leader sends but cannot receive | stuck at slice 8 after 300 | 118 | 11 |
| The leader reaches two of seven peers | 199 | 127 | 15 |

"After" includes the slot ledger, and ran at a higher load. In the simulator, with each of eight nodes in turn
and with and without a gang, these faults cost -8 to +38 s more than that node's loss.

- **The bulk probe** is 512 KiB each way on a new connection, within 2 s. Padding on the message connection was
  rejected untried: it would hold up heartbeats for 50 s at 10 kB/s, and misses a link that refuses connections.
  Probing all 16 neighbours every 30 s would send 0.5 MB/s per node. Any one link reveals such a node, so
  one is probed every 15 s, and all only after a change.
- **Blobs had their own relay search**, which raced an overdue transfer against a relay and blamed the link
  for 5 minutes, also if the source had only been paused. An overdue transfer now just causes a probe, in a
  second instance of the messages' route table. The cost: a link above 0.5 MB/s is never relayed, and neither
  is one stuck connection on a link whose probes pass.
- **A node that only sends** sees exactly what a partitioned one sees, so it cannot diagnose itself. Its
  heartbeats now say that it counts the recipient as dead, and then prove nothing. The first version still read
  their work offers: idle nodes kept trying to steal from it, and a simulated 176 s run took 1,123 s.
- **Overload.** With 24 nodes and 100 busy loops on one core for 70 s, the flag was set 23 times. Samples
  about 5 s apart showed at most three nodes excluded, and none in the last ten.

## Outages

After three complete runs on 24 processes; one run each:

| Fault | Tasks before | After | Nodes with blamed links before | After |
|---|---|---|---|---|
| 18 paused for 25 s | 280 | 0 | 0 | 0 |
| 16 killed for 40 s | 424 | 0 | 1 | 0 |
| Under load, one killed and one paused for 40 s | | | 1 | 0 |

Delaying all repairs was rejected: a state with one copy left must be copied at once. Only recomputation
waits, and only for 10 minutes, since a roster may keep a dead majority for good.

That wait alone did not protect running runs, which the simulator still replayed from slice 0 (181 tasks for
20 saved slices). There were three more causes. A node that was paused for over 10 s dropped all its slices'
logs, as if it had lost their ownership. A substitute kept pulling input for a slice that was saved meanwhile.
A record holder that resumed prompted the frontier from before its pause.

Verifying all unsaved states at the start gains little, against the guess that their serial discovery
dominated. Simulated seconds for 48 slices on 12 nodes that all stop after slice 8; means of four seeds:

| Fine solve | Nothing torn | Power loss: lazy, at the start | Every unsaved state torn: lazy, at the start |
|---|---|---|---|
| 2 s | 29.0 | 30.0, 29.1 | 33.4, 31.3 |
| 20 s | 268.8 | 275.5, 272.2 | 337.7, 330.5 |

With real processes and 1 s solves, both took 10 to 12 s in three runs, and 10 s without the fault.

## Faulty nodes: two strengths

A node cannot tell whether it or the job is at fault. If every death excluded it, one bad job would empty
the cluster. Liveness therefore rests on declining one slice, which harms no other run. Avoiding the whole
node is an optimization that needs evidence and is ignored when most nodes claim it. Both are in the
node's own roster entry, which already converges and already triggers new owners.

The first version retried a node by giving it work again, and noticed a hung task only at the frontier.
With 5 of 128 nodes faulty and no gangs, a simulated 3.45 h night took 7.84 h. Each retry can put a hung
node back into every chain for eight fine solves. The retry is now a self-test, and the scheduler reports
an overdue task wherever it is.

The memory bound of four states was not enough to refuse a job: validation builds the model first, died
of `bad_alloc`, and was reported as an invalid job with "signal 6".

## Stalls: detected by the slice

A record holder sees that nothing is saved, but cannot tell a hang from a wait behind urgent work. The
slice can, so it keeps the timer, and the holder only reads the roster. The timeout before any timing was
first 1,800 heartbeats, which is hours in a simulated night. It stands for a solve, so it is now absolute.

## The night

Simulated with gangs: `parareal-simulate night --nodes 128 --runs 10 --heartbeat-s 20`, and for the faults
`--broken-link-share 0.01 --faulty-node-share 0.01`. W is 1.075 throughout, and each row is one night.

| Faults | `--seed` | Makespan | Longer |
|---|---|---|---|
| None | 0 | 2.584 h | |
| Links, and a node out of memory | 0 | 2.680 h | 3.7% |
| Links, and a node that hangs | 2 | 2.655 h | 2.7% |
| Links, and a node 30 times slower | 3 | 2.779 h | 7.5% |

Links alone cost 3.7% on an earlier build. Their detection takes heartbeats, which are 20 times longer
here than by default. The last row misses the 5% target. The probable cause is that a slow member
keeps its gang below the hang timeout, and simulated gangs do not shrink its tile.

With five faulty nodes, runs stalled repeatedly and no gang reported a hang: each change of size restarted
the gang's timer. Restarts now count; only the third row has that change. The nights on 512 nodes were stopped
after more than four CPU minutes each, so that size is not measured.

## Recovery

| Case | Before | After |
|---|---|---|
| A new run while 155 slices of finished runs are repaired, over its time alone | 7 times | 5.8 s / 5.2 s |
| A run with every recent state torn by a power loss, over its time without | 18 s / 10 s | 24 s / 17 s |

Repairs ran at their run's priority; they now run in the spare class, and the flag travels with each
request of a replay. A torn input failed its task, and each failure waited for the next retry; a failure
that a lost input explains now waits for nothing. Gangs arrived between the two power-loss measurements,
so that row does not isolate this change.

## Load samples

One cursor served all 16 neighbours with six samples each, so at 32 or 96 nodes each neighbour always got the
same six. A random start fixes that, but needs an estimated 30 heartbeats at 512 nodes. Significant changes
now spread as rumors, and reach over 99% of 512 nodes within six.

## Hung nodes in runs without a timing

Of 40,000 further seeds at f097313, two fail liveness: 9014512 and 9022225. In both, the first fine solve hangs
on one node, and no other task has timed the run. Every defence but the 15-minute stall timeout scales with a
measured solve time, and in 9022225 that timeout moves the slice onto the hung node. Seed 7200190 is the same
gap in the replay of an ended run. The deadline of 60 s before any timing, below, closed that gap.

## With the slot ledger and the deadline

All figures are simulated, with segments.

- `parareal-simulate losses --domains D` lost 10% of 512 machines: 100 of 100 nights finished for each of 3, 4, 16 and
  512 domains. So did 100 of 100 with `--domains 4 --lost-share 0 --lost-domains 1`. With `--first 7000` at de3b045,
  one night of 3 domains failed, and the other 499 finished. In seed 7020 no node answered for one run; we did not trace why.
- `night --nodes 128 --runs 10 --heartbeat-s 5 --seed S` took 2.80 to 2.81 h. With `--broken-link-share 0.01
  --faulty-node-share 0.01`, seeds 0 to 3 took 2.1, 1.6, 1.9 and 2.1% longer.
- Of 30,000 new seeds, six found two livelocks. In five, a grant changed every second and restarted a task that had just
  begun. In one, a task could not return from a hung node to its owner. 567c61b fixes both, and 30,000 further seeds found
  no stuck run. Two failed other checks; they are the first two below.

## Further seeds

- **A node that reached one non-neighbour stayed dead**, since only neighbours contacted dead nodes. Each heartbeat now also
  visits the next member of the roster. A random dead member was rejected untried: all nodes would contact a single one.
- **Seed 30908412:** nine of 14 seeds were added to the configuration later and destroyed before they joined, so the other five
  refused every client. The majority guards only against a second founding, so a node now stores the count with which it joined.
- **Two of 80,000 new seeds never ended an event** (40066698 and 40071409). A leader recruited and released a member on its own
  node in turn; the probable cause is that a grant depends on the members held. It now waits a tick after such a release. The
  grant itself can still oscillate.

## Status against the processors

`StatusTest` compares the status with the simulated processors, for three methods, split and unsplit. It found four defects:

| Case | Cause |
|---|---|
| A split run that waits for slots is stalled | Its hedge was pushed and refused each second, and always sampled in between |
| No stall while workers cannot start anywhere | The slice left each node after 6 s, with its timer |
| No stall while every fsync fails | Each moment in a queue reset the timer; it now pauses it |
| The same with a gang | Recomputing one slice for ever counted as progress |

With real processes, 160 of 160 samples behind an urgent gang said "queued", and a solve that hung on every node was stalled
after 61 s, or 88 s on a gang.

## What a power loss waited for

It was not the torn states: killing the nodes without tearing anything cost as much. The traces showed three causes.

1. Calls to a node that started a moment later waited for their 3 s timeout. They now end at the callee's new boot ID.
2. A saved slice's log could be a second older than its output, so the slice was solved again. It is now written first.
3. A restored slice's messages recreated its retired neighbours, and a gang swept on from there beside the frontier. Withholding
   only its pushes left the same replay through its predecessor, so it is now dormant until it is needed or the progress is known.

Seconds for 48 slices on 12 processes that all stop after slice 8, with every unsaved state torn; three or four runs each:

| Job | No fault | Before | With 1 and 2 | With 3 too |
|---|---|---|---|---|
| Unsplit, 1 s solves | 9.6 to 10.3 | 11.4 to 11.8 | 10.6 to 11.1 | not run |
| Unsplit, 4 s solves | 36.3 to 38.5 | 37.2 to 43.2 | 36.7 to 37.4 | not run |
| A gang, 1 s solves | 6 to 9, twice 12 and 20 | 13 to 17 | 14 to 28 | 8.6 to 9.1 |

The last figure is of the version that withheld only pushes. The rest is the restart (0.4 to 0.6 s), the gang's start and its split
check. That gang exchanges halos every 0.4 ms, so the host's load decides its time. At a load of 40 or more, the final version took
1.0 to 1.5 times as long as the next run without the fault, and the old one 1.4 to 2.1 times.

Two wider rules failed the test that a computation finishes without a majority: waiting whenever no slice is known to be saved,
and waiting until most nodes are back. If nodes start more than 30 s apart, saved slices can therefore still be solved again.

## The original cases, again

Real processes, one run each unless stated:

| Case | At first | Now |
|---|---|---|
| One broken link, seven kinds | stalls | 4 to 12 s; 5 s without |
| One node of six short of memory | every run fails | 6 of 6 complete |
| 10 of 40 machines lost | 4 or 5 of 40 runs unavailable | 40 complete in 11 s |
| Two of 12 machines lost in four domains | request IDs blocked | 0 of 200 |
| A new run during the repair of 160 others | 7 times its time | 2.6 s; 2.8 s afterwards |
| Four of 12 nodes lost during a run, four runs each | minutes | 18 to 25 s more with 80 old runs, 19 to 25 s with none; no slice took over 8 s |

`benchmarks/execution` has the rows of a gang of eight. Its proxies first leaked: the nodes' stored rosters had direct addresses.

| Seconds | Killed | 10 kB/s | Only sends | One peer |
|---|---|---|---|---|
| A member | 78 | 85 | 85 | 85 |
| The leader | 87 | 89 | 87 | 97 |

With 9 of 12 nodes paused or killed for 30 s, 0 to 2 of about 133 saved slices were solved again in six runs. The survivors cannot
learn that a slice was saved just before the outage.

## Planted bugs

3,000 seeds no longer found the read without write-back, and the scenario of the lost input requests no longer reached its fault.
Both have new scripted tests. Accepting before a slice's segment states is an equivalent mutation, and is not listed: every push
carries those states with the accepted message.

## 512 nodes

Simulated: `night --heartbeat-s 10 --seed S`, and with `--broken-link-share 0.01 --faulty-node-share 0.01`.

| Seed | No faults | Faults | Longer |
|---|---|---|---|
| 101 | 2.788 h | 2.896 h | 3.9% |
| 102 | 2.790 h | 2.842 h | 1.9% |
| 103 | 2.788 h | 2.891 h | 3.7% |

The sick nodes' slots are 1% of that. In seed 101, 36 runs had ended at 2.5%, and gangs then still failed on broken
links. Each such failure takes 60 s to detect here, and 6 s by default.
