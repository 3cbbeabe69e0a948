# The independent check of 0.5.0

**Question.** Does the release keep its promises? A model that wrote none of the product checked it twice: early, so that finds could be fixed, and at 2d5f7679.
It also wrote the fixes of its finds, which nobody else has checked. Everything ran on one host of 32 cores, mostly at a load of 40 to 140.

**Result.** No acknowledged data was lost, and no answer within the assumptions was wrong. One bug, loss-38, left ended runs without their repair.

## Method and totals

| Part | Command | At 2d5f7679 | Earlier, from 4c503835 on |
|---|---|---|---|
| Histories | `python3 -m tests.history local`, with `--night`, `--bucket`, `--full-disks`, `--clock-steps`, `--procedures`, `--method` and `--largest-grid 256 256 66` | 7 histories: 448 runs, 27,860 requests, 2,192 faults | 6 histories: 131 runs, 27,468 requests, 1,372 faults |
| New seeds | `parareal-simulate seeds` | 52,500, with 2,019 simulated hours; 13 failed, all explained below | 12,200, and a range that was interrupted |
| Planted bugs | `scripts/check-planted-bugs` | 82 of 82 detected. The two in headers were not repeated. | 84 of 84, after the repairs below |
| Upgrades | `PARAREAL_UPGRADE_KILL_SEED=7`, with `test_upgrade.py` | 35 of 35 tests, on five fixtures with 72 kills each | The same with seed 2 |
| The 225 cases of 0.3.0 | See [below](#the-cases-of-earlier-releases) | 210 pass | |
| The cluster and fleet cases of 0.4.0 | Likewise | 16 of 16 | |

The final histories had 6,575 slices, 172 full disks, 687 clock steps and two recoveries. Of their runs, 72 used `secant`, 108 `single-sweep` and 22 a command model, and five had
states of 35 MB.

After the last two fixes, at 607d7df8, only 1,200 further seeds ran, and passed.

A seed took 0.6 to 0.9 s of a core, so 50,000 need 8 to 12 core-hours. The planted bugs now take 4.5 minutes on four cores,
since only the mutated file is compiled; the two in headers take 6.5 minutes on seven.

## Finds

| Find | By | Outcome |
|---|---|---|
| After a disk's replacement, ended runs were not repaired (loss-38) | Seeds 900022963 and 900027390 | [Fixed](bugs/loss-38-late-retirement.md) after these campaigns |
| A truncated copy of an input made its node refuse a valid job | A history | [Fixed](bugs/promise-1-final-local-refusals.md) |
| So did a truncated pack of a bundle | A history | Fixed after these campaigns |
| A command model with short launches was given to a gang, and every node got a model fault | A test's leftover state | [Fixed](bugs/hang-46-command-model-on-a-gang.md) |
| A node repeated a saved solve once its disk had space (promise-72) | Seed 14431 | Scripted, and fixed by 3c79983e |
| A task of a saved slice still runs again (promise-72) | Seeds 900011353 and 901020915 | Listed, not diagnosed |
| A removal is refused for good, after a period that exceeds the assumptions | Five seeds, such as 900008273 | The simulator's operator lacks the remedy, `cluster recover`. Listed under test-1. |
| A node does not see an acknowledged resume, after joins and partitions | Seed 901007731 | Probably promise-71 or promise-95; not traced |
| A minority with new nodes undoes a later resume (promise-95) | Its finder's seed | [Scripted](bugs/promise-95-modes-across-rosters.md); it allows no removal |

[hang-43](bugs/hang-43-run-unavailable-with-broken-links.md) and the set-up of the [loss-10](bugs/loss-10-stale-node-decides-alone.md) cases were already diagnosed. With that entry's change, both cases pass.

**False alarms.**

- Three seeds "repeated work" because the simulator sent an old request again. Its check now counts that as a network fault, as the documents already said.
- We guessed that seed 14431 only started and cancelled a task in one tick. The cancellation came from the simulator's end of the seed; the solve was real.
- A refused continuation's state stayed after its run's deletion. It is an upload, which expires after 10 minutes, and the history check now allows that long.
- After three of six disks were destroyed, two data sets had lost a part, with the documented error. The history check has no exemption for that, so `--procedures --night` can report it.
- A gang's slice took 132 to 163 s, against 117 s with 0.4.0. On idle cores, side by side, the two took 113 and 112 s.
- Two seeds exceeded their wall-clock limit at the lowest priority, and passed alone.
- In seed 901012020, a run that was never acknowledged failed with `record_lost` after all three of its holders were removed. That is documented, but the seed's check did not exempt it.

## Trials of what only its authors had used

Each ran at 4c503835 or 116782b2 and, except the last, again at 2d5f7679.

| Subject | Trial | Result |
|---|---|---|
| Large states | Arrays of 42 and 138 MB, a queued continuation and a restart of 150 MB, on four nodes. 25 kills, pauses, wiped disks, corrupt blobs and killed workers; two kills during a fetch; a drain. | The bytes of the serial solve, of one process or of a closed form; two copies again |
| Packing | 14 command runs of 1 to 4 slots and a split run, on four nodes of 4 slots | No node ever ran more than 4 slots. 91 and 93 s for a floor of 68 s; 98 and 125 s with 15 and 20 faults. |
| loss-22 | 8 clusters of 0.1.1, with a flipped bit in half of one disk's rows or in three rows of each disk, and 24 kills during the upgrade | No answer changed |
| wrong-46 | 250 random chains of a model whose means are not in its restart, compared with one launch | 137 refused, 112 right, and 1 wrong. That job declared a false `step_multiple` for a continuation too short to test, which guarantee 1 assumes away. |

## The cases of earlier releases

The scripts needed a founding step, `cluster create`, and about 30 of their files needed the changelog's upgrade steps: declared files, `convention` and `rejection_errors`.
A refused NetCDF input counted as right only if one of the offered keys gave the expected values. `churn_night` now replaces compute nodes, not storage nodes.

| Cases that do not pass | Why | Replacement, which we read |
|---|---|---|
| Three of wrong-5 | A raw file is no longer continued | `test_inheritance.py`: the refusal, and a restart file's bound against the true error |
| Four of wrong-6 | A job file has no `inherited_error_bound` | `test_request_ids.py`: over HTTP with a smaller and a larger bound, and from files |
| wrong-18 | The bundle makes its warning unnecessary | `test_warnings_of_the_executable_name_the_callers_line` |
| Two of hang-14 | A survivor can no longer remove a majority | `test_survivor_of_a_lost_majority_needs_a_recovery`, with both restarts |
| promise-4 | Its polled metrics never showed a validation in progress | `test_interrupted_submit_prints_its_request_id` |
| promise-13, the limit of 256 runs | The limit is now soft | See below |
| hang-18 | Its timeout, on the busy host | It passes on idle cores. |
| hang-15, and the slow node of promise-13 | Known issues | |

## Changed fault tests

| Change | Verdict |
|---|---|
| The deleted tests of the run limit | **Weaker:** no test reached the node's refusal, or the cap at twice the started limit. Added `test_concurrent_submissions_to_one_node_fill_the_limit_exactly` and `RunsThatPassStartedOnesStopAtTwiceTheLimit`. |
| The exemption in `restore_image` | **Weaker:** any changed pin counted as a destroyed copy. Now only one that expires earlier does. |
| hang-21's test | It had become a test of the warning. The expected failure is restored. |
| `check_queued_state` | Follows the documented return to the queue. A new falsification shows that it still fails afterwards. |
| `assign_failure_domains`, 8499ed97, 4c503835 | Set-up only. The first avoids hang-15, which has its own tests. |
| The repeated-work check | It is blind for 60 heartbeat intervals after a network fault, but detects `checkpoint-ignored` within 200 seeds. |
| `test_stored_formats`, `test_queued_continuations`, `policy_test`, `slot_pools_test`, `test_python_transport` | As strict, or stricter |
| Since 4c503835: the deadline night, the delayed grant, the tile layouts and the single sweep | As strict |
| `SlicesAndTheLeaderLeaveTheStorageNodesOnceAFleetJoins` | Expects one owner for a split run, by design, and keeps the old limit for an unsplit one |
| `SmallImbalanceResizesNoGang` | Expects a resize at a work of 115 instead of 110 |
| hang-34's test on real processes | Replaced by simulated ones. The deleted test passes at 2d5f7679. |

Five planted bugs no longer applied, and two survived their tests because a later defence masked them. An isolated node no longer needs the mutated search for dead members, so the new test cuts
the cluster in halves. A restored slice also looks itself up in the record, so that mutation now removes both defences.

`test_model_registered_on_one_running_node_runs_on_all` failed 3 of 7 times, since a short run now stays on one node. It now submits runs until every node has solved one.
