# hang-8: split errors in two slices cancelled each other's fallback

**Found by.** An independent test of gangs and workers, run by a model.

**Symptom.** No slice was accepted, the gang failed once or twice a second, and there was no `stall_cause`.

**Cause.** The leader kept one declined range, so declining the second slice took back the first. Its owner then
cancelled its unsplit solve in favour of the gang, which failed again.

**Fix.** The leader keeps every slice that had a split error. Independently, a plain task that has started gives way
to a gang at most once, which also bounds the loss when leaders change or members keep dying.

**Cost.** After one cancellation, a plain task runs beside its gang, on one more slot.

**Test.** `test_split_errors_of_two_slices_are_each_solved_unsplit`.
