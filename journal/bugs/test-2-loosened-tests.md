# test-2: tests that were loosened after they failed

**Found by** a reading of the journal and the history, by a model. Each original was run again.

| Test | Loosened | The original today | Now |
|---|---|---|---|
| `SlowNodesDoNotLengthenASplitRun` | 1% to 5%, with a shorter heartbeat | Passes or fails with the schedule | Open: still 5% |
| `test_resizing_gangs_with_long_tasks_causes_no_failure` | An urgent run of 8 slots, not 12 | Passes, with 4.7 and 5.0% of repeated steps against 10% | Restored |
| `RandomJobTest` | No `textbook` | Passes | Restored |
| `JobLimitsTheSizeOfItsGang` | 120 s were subtracted | Fails with 1,531 s against 1,400 ± 35 | 1,520 s to 1% more |
| The error of `red-black` | 0.01 to 0.04 | Fails with 0.02743 | 0.028 |
| `test_chain_survives_crashes_and_equals_later_submissions` | The killed node returns | Fails in 1 of 9 runs | A third case, in which it is removed instead |

**Unequal speeds.** The original passed, and then measured 3.8% after unrelated changes of the protocol. Between seeds, the ratio of its two
nights ranges from 0.91 to 1.04, or from 0.98 to 1.03 with the shorter heartbeat, so one seed cannot resolve 1%. The means of 24 seeds have a
ratio of 0.987, which meets the original limit. A reliable test of that would need over a hundred nights, and we did not add it.

**The gang of two.** The original assumed that a split check costs one more solve on the same slots. A check needs another layout, which for
two tiles is one tile. 32 slices of 40 s and three checks of 80 s take at least 1,520 s, so the original only held while the simulator
did not run the real coordinator. The new range is 15 s wide instead of 70.

**`red-black`.** Until the coarsened solver was removed, the test required a smaller error than that solver's. At 156272f those errors are
0.02743 and 0.02890, and the first has not changed since. The 0.01 that replaced the comparison thus never held. 0.028 is stricter than
the comparison.

**The chain.** The original kills one of three nodes for good just after all have restarted. If the others have not caught up by then,
they cannot rule out old disks, and the error asks for `cluster remove`. That is [hang-15](hang-15-dead-holders-dropped.md), which has its own
expected-failure test. The new case loses the node just as early and for good, and runs that command.

**A test that was corrected meanwhile.** With a new schedule, `RestoredSliceRecreatesNoRetiredSlice` counted four tasks of the last saved slice.
Its successor needed an iterate that no disk had synced, and that slice is not retired. The test now exempts this one slice, only once such a
blob has been requested, and never at zero tolerance.

## Unequal speeds, measured again in 0.6.0

These are the ratios of the test's two nights for the cluster seeds 0 to 11, from `parareal-simulate night`. The test uses seed 0.

| Heartbeat interval | Range | Mean | Above 1.01 |
|---|---|---|---|
| 60 s, the original | 0.91 to 1.16 | 1.03 | 7 of 12, among them seed 0 with 1.16 |
| 3 s | 0.96 to 1.009 | 0.996 | 0 of 12 |

The original fails, and 0.5.0 gives the same figures for it. With the short interval, 1% holds today, but six seeds are within 0.6% of it, and every change of the protocol
draws another schedule. The limit stays at 5%.
The original is kept as an expected failure, `DISABLED_SlowNodesDoNotLengthenASplitRun`, over up to 12 seeds.
