# The night on real machines

**Problem.** At 156272f, the mixed night at its real size ran at a pace of 9 h on 64 machines without a fault,
where the README said 2.85 h. Healthy nodes were marked faulty 75 times in 24 minutes. The 2.85 h came from
sleeping processes on one host, and from a commit before the slow-member detector.

## Three faults

| Fault | Cause | Fix | Before | After |
|---|---|---|---|---|
| Healthy members were evicted | A member's busy time covers all its attempts, but each attempt's detector started from zero | 7f81231: baselines from the attempt's first report | A gang that grows from 16 to 39 members: 184 s, 3 evictions | 42 s, none |
| A new worker "died of signal 9", which gave HTTP 400 | Asio reuses a closed descriptor's state, whose pending event completed the wait on the new pidfd. The daemon then killed the process group, as after any exit | cf36294: confirm the exit with `waitid` | 1 of 4,800 concurrent submissions | 0 of 12,800 |
| `sleep` mode refunded stalls | It credited all wall time | 13655a3: credit CPU time, the requested sleep and at most 1 ms of overshoot | Both members of a 5 s task stopped for 1 s: 5.03 s | 6.00 s; `spin` takes 6.05 s |

The first two got a deterministic unit test that fails without the fix.

A stall that ends within a sleep cannot be measured. Sleeps last at most 100 ms, which bounds what one stall can
hide. Short stalls still vanish: 100 stops of 10 ms give 5.05 s, against 6.02 s in `spin` mode. Seeing those
would take about a thousand wake-ups per second and node, which we did not try, so sleeping nights stay optimistic.

Tasks outside gangs now sleep in their worker, with the members' function, instead of on a timer of the daemon.
`benchmarks/night --runs 2 --grid 24x24x8 --steps 25000 --slices 64 --step-cost-us 4000 --no-splitting`, run
alternately on a loaded 32-core host, took 17.2, 17.3 and 17.4 s at 156272f, and 17.4, 18.0 and 17.6 s at a42b4bd.

## The test for this kind of fault

No test resized a gang whose members had computed for longer than the failure timeout of 6 s.
`test_resizing_gangs_with_long_tasks_causes_no_failure` runs two gangs of 8 with tasks of 15 s. They yield slots
to an urgent run and get them back. At 156272f it failed with gang failures in both trials, as did its first draft.

| Slots of the urgent run | Repeated steps at a42b4bd | With the slot ledger, at 2c4fe35 |
|---|---|---|
| 12, the first draft | 12.4, 14.4, 15.2% | 9.4, 10.2, 10.7% |
| 8, as committed | 4.9 to 9.2% in 10 trials | 3.4 to 9.8% in 5 trials |

The limit is 10%, and the measure counts a cancelled tile's whole time, waits included. The first draft **missed**
it. In one trace, 8 of its 15 points were the 60 s tasks of the shrunk gangs, which were discarded when the urgent
run ended after 23 s; finishing them would have idled 12 slots. We therefore made the urgent run as long as one such
task. Another 4 points were a defect: at each slice boundary the shares moved briefly from 8 and 8 to 7 and 9, or 6
and 10, which restarted both gangs. The slot ledger's traces no longer show that. It discards up to half a task
when a gang grows, so the margin is still small. At a9af99d the test failed four of five trials, with 9.4 to 11.5%:
the urgent run discarded a task after about 13 of its 15 s, which alone is 8 points.

92bf6c0 had turned splitting off in the end-to-end tests' common job, which is otherwise sequential. Reverting it
would have made every bound 0 again. The tests of the guarantees and of restarts now run both ways, and one more
takes a job that is Parareal by default through a node loss. None of them found a fault.

## The reference night at a42b4bd

    benchmarks/night --reference --config client.toml --trace trace.json --json

One trial, seed 1, on 64 one-core AMD EPYC virtual machines with the default configuration, in `spin` mode. Their
traffic goes through tunnels on the same core, with a round trip of at least 2 ms, and their speeds vary. The client
had a machine of its own. With the start and the checks, it cost 66 core-hours.

| Figure | Value |
|---|---|
| Makespan, measured | **2,955 s**, 1.401 times the floor of 2,109 s |
| Makespan / floor x 2.34 h, extrapolated | **3.28 h** |
| Full-night estimate, extrapolated at the steady 1.270 times the floor | **3.05 h** |
| W | 1.129 |
| Gang attempts; failures, blamed nodes, stalls | 161; none, and no warning in any log |
| `plan`, and the forecast after a quarter, over the makespan | 0.96, 1.10 |

| Run | Tolerance, K | Scheme | Time, s | Planned W | W | True error, K | Bound, K |
|---|---|---|---|---|---|---|---|
| 0 | 1e-1 | single-sweep | 2,386 | 1.11 | 1.10 | 3.9e-5 | 6.7e-4 |
| 1 | 1e-2 | single-sweep | 2,560 | 1.12 | 1.12 | 3.9e-5 | 1.1e-3 |
| 2, the North Sea | 1e-3 | single-sweep | 2,573 | 1.24 | 1.19 | 1.6e-7 | 6.4e-6 |
| 3 | 0 | sequential | 2,749 | 1 | 1 | 0 | 0 |
| 4 | 1e-5 | single-sweep | 2,953 | 1.37 | 1.23 | 1.4e-6 | 5.3e-6 |

All five passed `verify --serial`.

| Slot time | Seconds | Share |
|---|---|---|
| Accepted work | 135,000 | 71.4% |
| Further solver work | 17,416 | 9.2% |
| Redundant cells | 0 | 0% |
| Abandoned work | 1,657 | 0.9% |
| Task overhead | 13,413 | 7.1% |
| Gang waits in exchanges | 7,320 | 3.9% |
| Gang waits between tasks | 3,152 | 1.7% |
| Idle | 11,184 | 5.9% |

- **The start costs little.** Tasks and tiles filled 89% of the slots in the first 30 s, of which 22 points were
  cancelled, and at least 97% from then until 2,400 s. Saves lag, though: runs 0 and 1 had 3 slices after 309 s,
  because an unsplit fine solve takes almost four minutes.
- **The tail is most of the idle time.** The runs ended up to 567 s apart. For the last 205 s, 78% of the slots
  had no task, while run 4's last 15 slices waited for unsplit solves that no gang can take over.
- Run 4 saved one slice between 1,785 and 2,277 s, half of that time without a gang. That is no stall by the
  product's definition.
- **Task overhead is the second largest loss:** computation took about 9% longer than its charge. The daemon, the
  collector and the tunnels share each core; we did not measure their parts. At that price, a night with W = 1 and
  no waits would take 2.55 h.
- The sequential run's finished tiles took 1.26 times its serial time, on 7 to 58 members. That is more than the
  1.10 measured earlier for a steady gang of 9, partly because that figure is relative to an unsplit solve with its
  overhead.

## The reference night at b7f26ef

With the [slot ledger](execution.md) and [segments](segments.md), seed 2401 took 2,874 s (3.19 h), and 2,652 s with
`--sequential`. Both ran at the same time as a third cluster of 64 machines. docs/performance.md at aac231d has
the accounting. The seed differs from that above, so this is no like-for-like comparison with a42b4bd.

- **The tail is gone:** 0.5% of the slot time was idle, and the runs ended within 50 s of each other.
- **Overhead took most of that gain.** Every fine solve now runs on a gang, whose halos go through the tunnels on the
  members' cores. Task overhead rose from 7.1% to 12.3%. We did not separate that from the load on the machines' hosts.
- **The full-night estimate is 3.30 h, worse than 3.05 h, and misses the target of 3.0 h.** It uses the rate of saved
  slices, which lags while more segments are open. We did not measure how much of the figure that explains.
- **The default is 8.4% slower than sequential gangs, and misses the target of 5%.** Further solver work costs 5.2
  points, and resizes 4.5 more than in the sequential night. Smaller gangs win back only 4.0. A limit of W = 1.2
  therefore does not pay on these machines with segments of four slices.
- Five nodes reported their links to one node as slow for about 10 s. No fault was injected, and we did not find out
  whether the tunnel was slow.

One AN run alone took 712 s against a floor of 422 s. Its chain stayed only one or two segments ahead, and ended after
673 s. Late in the run, a coarse task of four slices took 18 s on 14 slots, which is 0.3 of its fine solves' slot time.
Waits between tasks took 8.4% of the slot time, and waits in exchanges 8.0%.

## The reference night at 4da02e0

With [tasks in parts](execution.md#tasks-in-parts) and [moving tiles](moving-tiles.md), three new seeds took 2.82, 2.73 and
2.74 h. The first took 2.72 h with `--sequential`, although that cluster lost a machine, so the default is 3.8% slower.
Its full-night estimate from saved slices is 3.02 h, which **misses** 3.0 h. From counted work it is 2.80 h.

**Part of the gain over 3.19 h is not the product's.** The tunnels of a mesh of up to 256 machines send two packets per
second to every peer, and b7f26ef's clusters shared a mesh of 197. These four shared one of 773, in which only recent peers
cost anything. Task overhead fell from 12.3 to 7.5%, and we did not separate the two causes. The seeds differ too.
Abandoned work and waits between tasks, which parts address, fell from 5.2% with three Parareal runs to 1.6% with two.

Two figures were last measured at b7f26ef. With `--seed 2402 --steps 7800 --slices 20 --urgent`, an urgent run took 1.09
times its idle time, and 1.13 times if a machine was destroyed. One run on 64 machines took 728 s instead of 712 s if one was.

## A small local night became slower

`benchmarks/night --night mixed --runs 5 --grid 64x64x16 --steps 6400 --slices 64 --step-cost-us 200000 --seed 13466` took
105.7 s at aac231d and 111.8 s at 25b9736, once each on an idle 32-core host. Waits in exchanges rose from 3.0 to 6.7% of
the slot time, and idle slots from 0.9 to 2.0%. Beside a second such night, aac231d took 113.0 s, so the figure is
sensitive to the host. We suspect moving tiles on a small grid, and have not isolated the cause.
