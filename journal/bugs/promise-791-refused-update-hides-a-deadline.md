# promise-791: a refused update lets a node accept two conflicting deadlines

**Found by** an independent review of the fix of [promise-101](promise-101-accepted-deadlines-are-missed.md), run by a model.

**Symptom.** Within 1 s after an `update` to a later deadline had got 409, the same node accepted a deadline that conflicted with the run's unchanged one.

**Cause.** The node wrote the new precedence into its cache of runs before the change was decided.

**Fix.** The cache has only decided values. While a change is undecided, forecasts count the more urgent of the two precedences.

**Test.** `test_refused_update_leaves_the_former_deadline_in_effect`.
