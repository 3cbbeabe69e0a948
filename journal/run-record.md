# The run record under disk rollback

## Problem

A run must have one outcome, and answers must never go back, although a holder may return with an
older disk. Paxos assumes that an acceptor never forgets, and a node cannot tell a restart from a
rollback by looking at its own disk.

## Options

Compared by argument; the simulator checks the chosen one with rollbacks injected.

| Catch-up rule after a restart | Safe under one rollback | Cost |
|---|---|---|
| None | No: a cancel decided by A and B is lost if A rolls back and then forms a majority with C | None |
| Merge a majority that may include the node itself | No: the same history, with B down | None |
| The same, but only after a timeout, or when no peer has seen a later write counter | No: C can have been cut off for the whole interval | More state, and the hole only narrows |
| Merge all but holders / 2 - 1 of the other holders | Yes | A restart waits while two of five holders are down and not yet replaced |

The last was chosen: a fault may cost time, never an answer. The wait ends when one of the missing
nodes returns or is removed, and the error message names them. Dead holders are replaced after about
14 s, so the corner needs three faults within that time, or a cluster too small to have a spare.

## Reconfiguration

A compare-and-swap register with joint quorums was the first plan. A chain of single-decree instances
is simpler: the holders of version v decide version v + 1, and a decided value spreads by "highest
version wins". Certificates are not part of the register, since they merge by union and a Paxos round
for each of 512 slices would gain nothing. A new holder uses the same catch-up rule as a restarted
one, which is what carries the certificates across a change of holders.

## Gossiping suspicions only

With SWIM's "dead" state in the gossip, a healed partition makes each side adopt the other side's
verdict on itself until every node has refuted it, and slices move for nothing. Here only the
suspicion is gossiped and each node runs its own timer, so the refutation arrives before any death.

## Narrowing the wait after a restart

With holders D1 and D2 of five destroyed and A restarted, B and C cannot help A. Compare two histories.
In the first, nothing else happened. In the second, B and C missed some messages, A, D1 and D2 decided a
cancel, and A came back with its disk from before. A, B and C have the same states in both, so whatever
completes the run in the first contradicts an answer in the second. The same holds for one of three.

| Idea | Why not |
|---|---|
| Acknowledge only after all unsuspected holders have stored it | A, D1 and D2 may suspect B and C without their knowledge. Excluding that needs leases, so clocks would affect safety. |
| Acknowledge at four of five | Two failures would then stop every run, not only those with a restart too. |
| A clean-shutdown mark, or a write counter in another directory | A snapshot of the machine restores it as well. |

The wait stays.

## Creating a run under a changing roster

Release 0.1.0 trusted a new node after 60 s, or at once if all first holders agreed, and asked for one
more vote during 60 s after a removal. A longer partition or five new nodes therefore let one request
ID create two runs. Reading the rule showed a third case that no document named: a voter with an old disk
counted fully, because a replica at version 0 had "nothing to catch up with".

| Option | Result |
|---|---|
| A fixed committee decides every creation | A global vote for each run, which guarantee 7 excludes. Not built. |
| A majority under the old and under the new roster | By argument, misses a roster in between that settled elsewhere. Not built. |
| A majority under every roster from the settled to the current one | Chosen. It is one count: walk the ranking to the fifth unchanged failure domain, and allow a minority to be missing. `QuorumTest` compares it with an enumeration. |
| Settle when the neighbours have answered and few others are suspected | Built, and wrong: with 20 nodes joining two crashed ones, the roster settled before anybody suspected them, and a run was called unknown. |
| Settle on answers that neighbours relay, one byte per member | Chosen. It needs no failure detector, and no connection beyond the neighbours. |

The argument: a roster settles only after a member of every majority has stored it and reported its runs.
A creation that this member voted for earlier is in that report. It refuses any later one unless the
proposer has its roster, and that proposer then needs a majority under the settled roster too.

The costs:

- While three failure domains are down, or one of two, or two of three or four, a changed roster does not
  settle. Submissions then need the old holders as well as the new ones.
- A cluster of three with one node down and another restarted refuses submissions, as it already
  refused reads.
- A new cluster tolerates no failure before its roster settles. A joining node therefore reports ready
  only then, or after three intervals, so that `cluster up` returns a cluster that does.

Catching up after a restart still lets the neighbours stand for the others above 17 nodes, because a
relayed answer may be older than the forgotten vote. Removing a majority that is only cut off cannot be
made safe: the survivors' view equals that of a real loss, after which guarantee 6 makes them continue.

## Sixteen voters

The rule above was safe, and failed `check_request_ids` on real machines ([fault-tests.md](fault-tests.md)).
The five first holders were also the voters. A run replaces dead holders within 14 s, but a run that does
not exist cannot, so two lost machines and a restart blocked a request ID for good. With three lost, no
roster settled either, and each wiped disk counted as one more.

| Option | Result |
|---|---|
| Clients probe a random request ID and draw another | Built first (1ad9e1a, 5a50165). It leaves explicit IDs blocked. We removed it once the voters worked, and restored it: 12 nodes in three domains have three voters, and two lost machines still block 16 of 200 IDs. |
| Suspend dead members in the settled roster | Our plan, and not built. A suspension is a roster change, so it needs the handover that three losses, or two and a restart, prevent. It would have passed the trial only because that destroys its machines one or two at a time, long before the power loss. Every death would also change the roster's hash, and nodes refuse votes while theirs differ. |
| Keep five voters, and tell more nodes before acknowledging | By argument, a retry or a status request can acknowledge the run without them. Not built. |
| More voters than holders | Chosen. The counting rule is unchanged except for its constant, and no failure detector enters the safety argument. |

Sixteen tolerates seven lost domains, which is more than 1% of 512 machines. An even number makes any two
majorities share two voters, so one old disk cannot hide a vote. The share
of request IDs that are blocked after all others restart, computed from the hypergeometric distribution:

| Lost, of all nodes | 5 voters | 16 voters |
|---|---|---|
| 3 of 32 | 5.6% | 0 |
| 7 of 32 | 30% | 0 |
| 6 of 512 | 0.11% | 0 |
| 51 of 512 | 8% | 0.0039% |

Separating voters from holders needed three more rules. Each has a test that fails without it.

- A voter that is no holder may never learn the decision, so its denial proves nothing. It reports the
  value that it accepted, and the holders named there are asked too.
- A handover passes on only the holders of an undecided creation. A majority of them must therefore accept
  it as well. The first version of this rule waited for ever for holders that had all been removed, which
  seed 4878 found. The second blocked a request ID for good if three of its holders had just died unnoticed,
  which an end-to-end test found. A new value is now proposed only if most of its holders have answered.
- A voter's replica counted as caught up, and the next voter is exactly the node that replaces a dead
  holder. A replica now catches up again unless it was a holder of the preceding version. This was found
  by reading, and also covers a holder that is replaced and returns without noticing.

An independent review of that version, b563545, then scripted four faults that 8,000 seeds, and 3,000 with
up to 24 nodes, had not found. `creation_fault_test.cpp` has them.

| Fault | Cause | Fix |
|---|---|---|
| A cancel or eight certificates were undone, with one old disk. | The voters decide version 1 again without the two cut-off holders, and the third had forgotten the run. Its new replica counted as caught up. | A replica that is opened before its node has caught up must catch up at version 1. |
| Two runs for one request ID, with no disk fault. | A value that one node accepted at round 3 before some joins outranked the value decided at round 1 after them. The five holders had hidden this, since both values named them. | Ballots compare the roster's change count first. |
| Two runs with seven voters and one old disk. | A voter caught up although it had forgotten an undecided creation. | It stayed behind for those runs; replaced below. |
| A run of three nodes was unavailable with one down. | A holder that went from version 0 to the outcome counted as having skipped a version. | The outcome's version changes no holder, and does not count. |

It also showed that waiting for all live voters let one stalled disk delay 40 of 40 submissions on 16
nodes, against 13 before. A proposal now waits only for its holders beyond the majority.

A second review, of 9492b7d, found three more routes to two runs with seven voters: a join, a voter that
catches up before the others accept, and a cluster too large for a full mesh. Patching the catch-up had
been the wrong fix. The cause was a single shared voter that is no holder, so a group above five now always
needs two shared voters, and seven domains tolerate two losses instead of three. The same duplicate then
remained with five domains, where a draining voter was replaced as a holder by another node of its domain
(7 of 13 request IDs). Holders are now always voters, which makes a group of up to five the old design.

A third review, of c379c29, showed that the old design had a duplicate of its own, which the list of
interrupted creations had hidden. Three of five holders accept a value, and the proposer is cut off with
the decision. The second returns with an old disk and catches up, the third is cut off, and a retry decides
another value. That acknowledged run later fails with `duplicate_run`. A node that catches up now has its
replica of each undecided creation merge the other holders' votes. That cannot recover a vote that no
reachable holder has received yet; `docs/guarantees.md` lists this exception, which f0fd388 has too.

`CreationSearchTest` was written with that review. Its first version drew each fault independently, and
failed on b563545 in 2 of 450 seeds. With a side that persists between rounds:

| Code | Failed seeds | First | Violation |
|---|---|---|---|
| f0fd388 | 24 of 400 | 8 | `duplicate_run` |
| b563545 | 14 of 200 | 18 | Cancel or certificates undone, two submission times, `duplicate_run` |
| 9492b7d | 0 of 400 | | |
| c379c29 | 36 of 2,400 | 63 | `duplicate_run`, two submission times |
| With the merged votes | 0 of 13,400 | | |

Of eleven planted bugs in the creation it finds six: `new-nodes-displace-the-settled-voters`,
`roster-settles-without-a-handover` and `old-disk-counts-in-a-creation` at seed 2,
`voters-deny-a-run-that-they-accepted` at 7, `holder-with-an-old-disk-starts-afresh` at 18 and
`large-odd-group-needs-only-a-majority` at 184. Up to 400 seeds miss `creation-decided-without-its-holders`,
`ballots-ignore-the-roster`, `handover-omits-unpublished-runs` and the two about another roster, so the
scripted tests remain necessary.

Few domains with many nodes remain a gap. Several voters per domain would close it, but to survive the loss
of a large domain they need a majority of domains that each have a majority, under every unsettled roster.
That was not built.

The costs: a submission makes 32 calls and fsyncs instead of 10, and the smaller side of a partition can
create almost no run, where the larger can create almost all. With half of 16 nodes down, none of 40
submissions is accepted, against 23 before. Old and new nodes count different
majorities during a rolling upgrade. A second, temporary quorum would cover that, but only for old
executables, so the changelog states the limit instead.

## Founding

Three empty nodes with the first seed among them have the same inputs as a new installation, which the
documents promise will serve. So only state outside the data directory can tell the two apart.

| Option | Why not |
|---|---|
| Found only when all seeds answer | Breaks an installation with three of five hosts up, and five wiped seeds repeat it. |
| A founding flag or token for one use | Configurations of 0.1.0 have none, and a flag that stays in a file is repeated. |
| A mark "has founded" beside the configuration | After every disk is emptied on purpose, nothing would start. |

The first seed writes the members' addresses beside its configuration, and founds only when all of them
are empty. Writing them at the next tick was too late: a six-node `cluster up` and a submission ended
within 220 ms. They are now also written when a node asks to join.

## Connections of the seeds

Every joining node calls every seed, and an unused connection stayed open for 60 s. A node now closes
the least recently used message connections above 64, once they have been idle for 2 s. Sockets in
`/proc/PID/fd` 5 s after `cluster up --nodes 256` on a loaded host, one trial each:

| | Median | Most | First seed | Peak memory, most |
|---|---|---|---|---|
| 0.1.0 | 45 | 258 | 257 | 20.4 MiB |
| With the limit | 41 | 74 | 65 | 20.4 MiB |

The peak memory did not change. A seed still holds every node that joined in the last 2 s, since closing
a connection before its request is answered would make an overloaded start slower.

## One group of sixteen

With five holders, losing 10 of 40 real nodes left 4 or 5 of 40 runs unavailable, and two of 12 nodes in
four domains blocked request IDs. The chance that a loss of 51 of 512 machines stops one of 40 runs, computed
from the hypergeometric distribution:

| Group | Nights | Verdict |
|---|---|---|
| 5 holders | 28% | The old design. |
| A majority of three domains, each with a majority of five | 0.9% | Not built. Monotonic in the roster, which is convenient, but twice as bad with four domains. |
| 15 | 0.1% | Not built. An odd group needs one more answer after a restart, so it would tolerate six losses where creation tolerated seven. |
| **16** | 0.16% | Chosen. |

Filling the group regardless of domains would let one large domain hold a majority. The group is therefore
the longest round-robin prefix that tolerates as many lost domains as before. Its size is not monotonic in
the roster, since a new small domain can shrink it, so the single count for unsettled rosters no longer
worked. It is monotonic for a fixed number of domains, and `Quorum` bounds each such number separately.
`QuorumTest` compares that with an enumeration of rosters and answers.

We expected two things to disappear, and both stayed. An interrupted creation names the group of an earlier
roster, so holders and voters can still differ. Clients still avoid blocked request IDs: 8 of 18 lost nodes
block 29% of them.

| What went wrong | Fix |
|---|---|
| A record of three holders grew to seven, onto nodes that had just been cut off, and lost its majority. `HandoverCarriesARunThatIsInNoCatalog` found it. | An unforced change must leave the holders that have caught up a majority. |
| By argument, a proposal that waits for all live holders lets one paused node delay every submission. | It waits only for the quorum. |
| By argument, one node cannot send large inputs 16 times within the timeout. | Holders that have them serve the others. |

Several scripted tests had "three of five" built in. They now take a bare majority of the group, or first
make voters and holders differ by growing the cluster. 6,000 random seeds and 1,200 of `CreationSearchTest`
found no violation.

**Traffic.** Each reported slice was one round, which is 30 messages and 16 fsyncs now, against 8 and 5. At
30 slices a second that would be 900 messages, and a watching client adds up to ten rounds a second. With
reports and long polls in two shared rounds a second it is 60 messages and 32 fsyncs, against 240 and 150 for
five holders. These are counts; `FastRunCostsTwoRoundsPerSecond` checks the rounds. A slow run, a plain status
request and a record's memory and inputs cost about three to four times what they did.

[simulator.md](../docs/internals/simulator.md#large-losses) has the simulated nights. The one that failed lost 8 of one
run's 16 holders among its 13 machines.
