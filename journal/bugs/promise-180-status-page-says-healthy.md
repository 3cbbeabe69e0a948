# The status page says Healthy over failing deliveries and missed deadlines

**Found by** a test of the page in a browser, run by a model.

**Symptom.** Beyond 300 unfinished runs, after a held run's deadline, and for a minute after a short run among 2,200 ended ones, the verdict was Healthy. There were six smaller faults.

**Cause.** The verdict needed only the absence of warnings, whatever part of the runs had been loaded, and however long ago. A run that began and ended between two refreshes was in neither list.
A slack without a forecast was NaN.

**Fix.** Healthy needs the whole list, and a partial one is "Partly checked". The whole list now reaches 1,000 unfinished and 4,000 runs. A refresh compares the number of runs, reads those that
await delivery, and lists all again if a storage node has changed. The header shows the age of the rest. A passed deadline is late without a forecast, also in `status`. A named token that cannot be
checked gives "No majority", and a request without a token tells a slow node from a silent one. `owner:` matches a whole value, a cut log has a marker, "No error" needs a saved slice and a bound of 0,
and a deadline wraps.

**Rejected.** Loading any number of runs in the background: each costs a quorum read, for every open page.

**Cost.** An open page reads up to 1,000 unfinished runs per refresh instead of 300. Its backoff keeps that to a fifth of the time.

**Test.** `tests/api/test_page_verdict.py`.
