# A continuation silently changed the calendar

**Found by** an independent test of command models, run by a model.

**Symptom.** A `noleap` run ended on 0101-01-01, and its continuation, whose `[model]` table lacked `calendar`, started on 0100-12-07.

**Cause.** The clocks were compared by the day number of `start_date`, which three calendars share for the year 1.

**Fix.** `get_state_description` adds the calendar of a dated command model, and `check_state_continuity` compares it. It comes from the job, so runs of 0.5.0 have it too.

**Cost.** A chain cannot change between two calendars even where their dates agree.

**Test.** `test_continuation_cannot_change_the_calendar`.
