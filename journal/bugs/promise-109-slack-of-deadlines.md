# promise-109: a deadline needs 10% of slack, and over 15% within five minutes

**Found by** a reading of [the journal](../deadlines.md), by a model.

**Symptom.** A deadline with 5% of slack is declined, although the run would meet it on an undisturbed cluster. The run is kept, and goes after those with accepted deadlines.

**Cause.** Admission keeps a reserve of 10% of each run's remaining time.

**Why it stays.** An accepted deadline is a promise, and the verdict is given before the forecast's error is known. [Measured plans](../deadlines.md#plans) were 0.83 to 1.07 times their makespans, and a lost machine costs
a gang up to 40 s. Without the reserve, 28 of 73 accepted runs were late with no fault; with it, none of 72. A smaller one would thus trade a warning for missed deadlines. It needs a better forecast
first ([promise-77](promise-77-forecast-errors.md)).

**Test.** `test_deadline_with_five_percent_of_slack_is_accepted`, an expected failure.
