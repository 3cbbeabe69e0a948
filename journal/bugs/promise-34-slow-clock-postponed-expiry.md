# promise-34: one slow clock postponed the expiry of runs

**Found by** an independent test of recorded histories, run by a model.

**Symptom.** While one of three nodes had a slow clock, some runs outlived their `retention_days`.

**Cause.** Only the first live holder proposed an expiry, by its own clock. The expiry also needs a majority of clocks in one
confirmation, which ended at the first majority of replies, so one slow clock among them prevented it.

**Fix.** The first holder also proposes when a majority's clocks, extrapolated from their latest replies, have passed the expiry time.
That deadline is kept on the steady clock too. The confirmation waits for all live holders. The condition for the deletion is unchanged.

**Cost.** A silent holder that still counts as alive delays each expiry by 3 s.

**Tests.** `test_slow_clock_of_first_holder_postpones_no_expiry` and `ClockThatIsSetBackPostponesNoExpiry`.

## A regression

An independent test of this fix, run by a model, expired runs a day early with one fast clock at a time: the waiting confirmation combined an old
reply with the present clock of the first holder. That clock must now have passed the expiry at the confirmation's start and end, which
lie at most 5 intervals apart. `test_clocks_that_are_fast_in_turn_expire_no_run` shows it.

**Open.** An estimate from a slow clock stays until the next reply, so a second slow clock still postpones an expiry. Refreshing the estimates
of every stored run was rejected, because its calls would grow with the history. `test_clocks_that_are_slow_in_turn_postpone_no_expiry` in
`tests/known_issues/test_expiry.py` shows it.

A review, run by a model, expired runs early with three steps within one confirmation: the first holder is fast, then only a peer, then
the first holder again. [loss-6](loss-6-wrong-clock-expires-run.md#a-minority-of-wrong-clocks) has the fix.

That fix delays an expiry by up to one period after a suspension of the hosts, a start with slow clocks, or a restart with a slow or absent
holder. The same readings arise from clocks that are ahead, so removing the delays would restore the early expiries.
`test_unproven_retention_period_postpones_no_expiry` shows all four.

A holder that was paused for 12 s at a run's end delayed the expiry by 12 s while another of the three was down
(`tests/known_issues/test_paused_holder_expiry.py`).

## Downtime

Ages have since been counted in uptime, so the time in which all holders are stopped, and that before an upgrade or a recovery, is missing. After a start, only the wall clocks know that time, and
a cluster that has been down for a month equals one whose clocks are a month ahead. A late expiry is safer than a loss, so this stays open.
`test_retention_includes_the_downtime_of_the_cluster` is expected to fail.

The two histories: all holders stop for 31 days with `retention_days = 30`; or they restart at once, and a wrong time server sets their clocks 31 days ahead. Their disks and all their clocks then read the same, and an expiry
in the second deletes a result a month early ([loss-6](loss-6-wrong-clock-expires-run.md)). A release before 0.5.0 stored no ages, so the same holds for the time before its upgrade.
A recovery could carry the ages over. That was not attempted, since a restored run would then expire while its operator is still checking the restore.
