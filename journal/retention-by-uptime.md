# Retention by elapsed time

**Problem.** Three rounds of [patches](bugs/loss-6-wrong-clock-expires-run.md) gave each holder three clocks, and a quorum that
depended on the roster. Results still expired early when the holders started with fast clocks, and late in
[five other cases](bugs/promise-34-slow-clock-postponed-expiry.md). Every form came from a restart, after which only the wall clock was left.

**Rule.** An age is a lower bound on the real time since the run's end, measured with steady clocks and stored on disk. A
majority of the holders must report the whole period. [run-record.md](../docs/internals/run-record.md#expiry) has the details.
A lower bound stays true, so an old reply is valid evidence. That removed the bookkeeping of which confirmation a clock belonged to.

| Question | Options | Choice |
|---|---|---|
| How often is the uptime stored? | Hourly was the proposal. Nodes that restart more often would then expire nothing, which `RepeatedRestartsOfSevenNodesPostponeNoExpiry` forbids. | Every 10 s: one small row per node, for any number of runs |
| Where is a run's end stored? | In the record, each correction would rewrite the whole job. | A row of its own, with the disk ID, so no other disk's uptime is ever compared with it |
| Does a new holder start at 0? | Then replacing disks within each period expires nothing. | It takes over another holder's age |
| Without a limit? | One fast steady clock would pass its age to a majority. | At most the time that its own wall clock shows since the end |
| What age has an upgraded run? | Converting `finished_at_ms` would trust the wall clock once more. | 0 |

**Costs.** Time in which all holders are off or suspended no longer counts: a node cannot tell it from a step of its wall clock.
`finished_at_ms` is now the proposer's clock alone, and if that was fast, new holders start at 0.

**Tests.** Five expected failures of `SmallGroupExpiryTest` and two on real processes pass with their timing unchanged. The sixth,
which required a forward step of all clocks to expire runs, contradicts the rule: `ForwardStepOfAllClocksDoesNotChangeTheExpiryTime`
replaces it. `MajorityOfSlowClocksPostponesNoExpiry` now expects the expiry that its predecessor expected only after a correction.
