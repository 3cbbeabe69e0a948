# Measuring nights with churn

[docs/performance.md](../docs/performance.md#machines-that-come-and-go) has the figures. The targets were: roles within 2% of no roles,
at most 0.05 more with half of the fleet replaced, and at most 1.30 if a third also vanishes.

## What a simulation costs

On a busy host, in one thread:

| Night | Heartbeat | CPU minutes: no faults; replacements; burst | Memory |
|---|---|---|---|
| 512 nodes | 10 s | 10; 26; 34 | 1.1 GB; 2.2 GB without roles |
| 512 nodes, stopped after 527 s of the night | 1 s | About 120 with replacements, extrapolated | |
| 1,000 nodes | 10 s | 24; about 80, extrapolated from the first quarter | 2.4 GB; 4.1 GB without roles |
| 1,000 nodes, an eighth of the length | 2 s | 12; 16; 17 | 2.0 GB |
| 250 nodes | 1 s | 23 with replacements or the burst | 0.3 GB |

Memory was the expected limit, and was none. A longer heartbeat is no remedy for the time: a silent death idles a gang for six intervals, so at
10 s it costs ten times too much. With gangs of 100 slots that would dominate the result. The full-length nights with churn on 1,000 nodes were therefore
abandoned for two smaller ones: the same length on a quarter of the fleet, and an eighth of the length on all of it, at the same rate of replacements.

Each change of the fleet costs every node a pass over the members, so churn is quadratic. Profiles showed these avoidable parts. All were
removed, and a 48-node night kept its counts of messages and events. Their gains were not timed separately.

| Part | Share of a profile |
|---|---|
| A leader checks each member's model after every report | 34% |
| The member table is walked for each open slice | 21% |
| Slots are granted one at a time | 20% |
| The load table is rebuilt when a node is forgotten | 20% |
| A leader ranks every free slot after each refusal | 7 of 14 stack samples |

## Findings

- After the burst on 1,000 nodes, one Parareal run ended 145 s after the other 39, on an idle fleet. The cause is not known.
- The burst cost that short night 0.20, or 260 s. If that cost does not grow with the length, the full night has about 1.23 + 0.04 + 0.03 = 1.30.
- The 512-node night with the burst was repeated at commit a127541, with `--shrink`: 1.253, and nothing was lost.
- The night of 4,000 slots misses 1.20 even without faults. Its slots are 98% busy and W is below 1.05, so the rest is in the gangs.
- On real processes, the night with replacements ended 1% sooner than the one without. That is the noise of one measurement on a busy host.
- In the 30 nights, the idle rate of messages was 37 to 153 per second after nights 21, 24, 27 and 30, and 20 to 22 after all others. In those four, a storage
  node had restarted about 13 s earlier. Its catch-up probably outlasts that time from about 60 stored runs on.
