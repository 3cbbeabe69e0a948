# A command run waits for reserved space that is already used

**Found by** an independent review of the fix of hang-107, run by a model.

**Symptom.** Beside a held run that had saved 24 of 28 slices, a tiny command run stalled although the disks had room.

**Cause.** The free space lacks what a run has written, and its whole reservation is subtracted too, as in admission.

**Still open.** The catalog has no run's progress. Counting half of each reservation, or exempting small runs, would let an ensemble take reserved space again. The fix of hang-107 stays: this wait has a cause and ends with the other run, whereas that bug filled the disks.

**Test.** `tests/known_issues/test_used_reservation.py`, an expected failure.
