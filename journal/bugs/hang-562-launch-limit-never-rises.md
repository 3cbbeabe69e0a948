# One long launch kept all other command runs off its node

**Found by** an independent review of the fix of hang-446, run by a model. It was never released.

**Symptom.** After `TMPDIR` had been full for a moment, an urgent run waited beside three idle slots.

**Cause.** The limit on launches rose only with a success, and ignored priorities.

**Fix.** It also doubles after twice the time of the longest failed launch, at least 30 intervals. A task of a higher priority than all started ones may exceed it.

**Cost.** Launches that do not fit together fail a few more times.

**Test.** `test_urgent_run_uses_an_idle_slot_after_tmpdir_was_briefly_full`.
