# One wrong clock expired fresh results

**Found by** four independent tests, run by models.

**Symptom.** With `retention_days = 7`, runs were deleted within seconds if their first holder's clock was 8 days slow.
Two clocks that were fast at different times did the same.

**Causes.** The period's end needed a majority's clocks, but its start, `finished_at_ms`, was the proposer's alone.
The majority also counted each peer's last reported time, however old the reply.

**Fix.** Every change of the register, cancel and dequeue included, gets the latest clock of the confirmation that
precedes it. Expiry counts only the replies to its own confirmation, and needs a true majority even where retired
disks have reduced the quorum.

**Not chosen.** The median: a majority of three holders has two clocks, one of which may be the wrong one.

**Cost.** A fast clock at a run's end postpones its expiry, and shows in its `finished_at`. A time that an earlier
release stored is not corrected.

**Tests.** `RecordMaintenanceTest.SlowClockAtTheEndOfARunDoesNotShortenItsRetention` and `EarlierReplyOfAFastClockExpiresNoRun`.

## A minority of wrong clocks

**Found by** a review and an independent test, run by models. The test's script was lost, so the forms on five nodes were reconstructed from the code.

**Symptom.** Runs expired early although most clocks were right at any time.

| Form | Cause |
|---|---|
| The clocks of three or five nodes step ahead in turn. | The replies to one confirmation are read at different times. |
| Two of five clocks are ahead, in domains of 3, 1 and 1 nodes. | They are a majority of the three holders. |
| Those two are slow at a run's end, and are then corrected. | They alone gave the end time, and the correction counted as elapsed time. |

**Fix.** No forward step of a wall clock counts: for an ended run, a holder advances its reported clock by the steady clock. That leaves clocks that
are ahead from a node's start. Against those, the due clocks must be as many as a majority of the roster, or all holders, unless the proposer's
steady clock proves that the period is over. Each rule only adds a condition to the earlier one. [run-record.md](../../docs/internals/run-record.md#expiry) has them.

**Cost.** The steady clock stops while a host is suspended, which delays expiries until its node restarts. Where all holders are needed, a slow
or absent one delays an expiry until the first holder has run for one period.

**Tests.** `test_clocks_that_alternate_within_one_confirmation_expire_no_run` and `SmallGroupExpiryTest`.

## A restart after slow clocks at the end

**Found by** a review, run by a model.

**Symptom.** Two holders had slow clocks at a run's end, and restarted after the correction. The run expired at once.

**Cause.** The third holder's steady clock showed the run's age, but it reported its wall clock, which was later.

**Fix.** A holder that had caught up with the run before its end reports at most its proven clock.

**Cost.** A holder that was cut off at the end, and has not restarted since, can delay the expiry by the time that it learned of the end late.

**Failed attempt.** Applying this to a holder that had not caught up delayed expiries after an ordinary outage of one node.

**Tests.** `SmallGroupExpiryTest.RestartAfterSlowClocksAtTheEndExpiresNoRun` and `HolderThatWasDownAtTheEndPostponesNoExpiry`.

## What remains

A restart discards the steady clock, so both remaining forms need one. `tests/known_issues/test_expiry.py` shows them.

- The required holders all start with clocks that are ahead, as 3 of 7 nodes can. Only holders report their clocks. **Failed attempt:** a small group that
  is a minority of the roster expired runs only by the proven clock. With correct clocks, it then expired nothing if its nodes restarted within each
  period, as `RepeatedRestartsOfSevenNodesPostponeNoExpiry` showed. Asking the other nodes needs a new message, and does not help if most are ahead.
- The holders that confirmed the end had slow clocks, and no holder with a correct clock has run since before the end, or the group can spare its clock.
  Awaiting every holder's clock at the end would delay the outcome by 3 s whenever one is silent, and fails in a partition, as in the test.

Trusting only the steady clock would close both, but a cluster that restarts more often than `retention_days` would then expire nothing. Storing the
elapsed time instead needs a new row, and periodic writes.

That was [built later](../retention-by-uptime.md), and ended both forms.
