# What the protocol costs on 512 nodes

## Problem

With the slot ledger, `parareal-simulate night --heartbeat-s 10` gave no result in 25 minutes. The same code shares
the one core of each real machine, where every message per second and node costs about 0.07% of the night.
CPU times below are single runs on a shared 32-core virtual machine under other load, and the simulator ran with
`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`.

## Causes

| Cause | Change | By itself |
|---|---|---|
| A node parsed and looked up each demand 16 times, once per neighbour | Heartbeats carry a hash per demand | Not isolated; string comparisons and lookups led the profile with 29% |
| Each new gang flooded all 8,192 links | Three links per node, and heartbeats as the backup | 1,536 messages |
| Every tick and publication rescanned the roster and reallocated all runs | Cached slot counts and requests; only the gang's own run reallocates at once | Not isolated |
| The handover checked its quorum at every reply | Once per tick from 64 nodes on | Not isolated |
| Every waiting slice pulled once per interval | Every fourth, ahead of the frontier | 1.66 to 0.59 messages per node and second |
| Members renewed their lease once per interval | Every second one | 1.85 to 0.96 |
| Each save ranked the whole roster | Only if the preferred nodes do not suffice | It was 8% of a profile |

The night took 18 CPU minutes with the first four, and 17 with the next two and fine solves in parts. We aimed at
3 and **missed**. The guess was one hot spot, but what remains is flat and consists of cache misses: 21 million
events visit 2 GB of state in random order. The ledger still has a third of the time.

## Traffic

`night --steps 50000 --slices 128 --heartbeat-s 1 --link-setup-s 2 --killed-share 0.01 --event-time-s 900 --traffic`
takes 0.725 h. A node sends 24 messages per second, and the busiest 48. Of the 24, 16 are heartbeats of 2.6 kB, 3.1
probes and their replies, 1.4 demands and 0.9 leases. It has 30 peers per 30 s, and 0.23 messages per second go to
an idle link. One node had 501 peers in one such period; we did not find out why.

Heartbeats at the full rate to only six neighbours would save an estimated 0.5% of the night. We did not build
that: it slows the demands, and late nodes, offers and routes all rely on the present rate.

## Delayed first packets

Large overlay networks hold the first packet of an idle link. With up to 4 s of that per direction, 128 simulated
nodes reported 7,830 broken links, and suspected a live node 424 times while they joined. A new link or neighbour now
has 10 s, and a recruit call's timeout no longer ends a member that has reported. With up to 3 s, no link was
reported, and 18 suspicions at the start remained. The night above had warnings only when its five nodes were killed.
A gang's real connection now has 6 s instead of 2; the simulator does not cover that.

Rejected: no relay search in a link's first 5 s. Probes and relay requests to idle links fell from 0.18 to 0.03 per
second, but that night took 0.739 h instead of 0.726 h, with 19 more suspicions.

## 512 processes on 10 cores

`benchmarks/night --night mixed --kill-fraction 0.01` in `sleep` mode, one run each. The runs of the fourth row all
chose sequential gangs, because they are short.

| Heartbeat | Grid, steps, slices, step cost | Result |
|---|---|---|
| 1 s, before the 10 s above | | The cluster did not form in 6 minutes |
| 2 s | 48x48x8, 6,400, 32, 0.3 s | All cores busy; stopped at 1,275 of 1,280 slices after about 400 s |
| 2 s | 64x64x4, 2,400, 16, 0.8 s | Collapsed: nothing saved in 150 s, and hundreds of nodes reported bad links |
| 4 s | 48x48x4, 9,600, 32, 0.25 s | 1.35 x the floor; 40 of 40 checked; no stall, and only the killed nodes blamed |
| 4 s | 48x48x4, 6,400, 32, 0.2 s, forced to `single-sweep` with `max_work_ratio=2` | Likewise, but 3.3 x the floor at W = 1.71, with all cores busy for half of the time |

In the last two, a daemon used 0.63 and 0.97% of a core, transfers included, at 14.6 and 19.5 messages per second.

In both failures, 60% of the daemons' time went to TLS handshakes with P-384, which the benchmark's host's OpenSSL configuration
prefers. Overload makes probes fail, and relay searches and fast bulk probes then open further connections. That
loop needs shared cores, and is not fixed.

## Checking without the cluster

Forty serial checks need about two core-hours and 160 GB of downloads. `--check-report` instead repeats the jobs
elsewhere and compares every slice's digest. It proves the certified digests right, but reads none of the
cluster's stored copies.
