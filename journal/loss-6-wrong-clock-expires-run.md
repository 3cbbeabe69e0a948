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
