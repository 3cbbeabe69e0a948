# The restart on the first of a month broke a template

**Found by** an independent review of the fixes of command models, run by a model.

**Symptom.** With `{{step_count/5:d}}` and `step_multiple = 10`, a continuation from inside a month failed with "the format 'd' does not fit the value 0.2". Release 0.5.0 completed it.

**Cause.** `probe_restart` launches to a step that is no multiple of `step_multiple`, and tolerated only a failure of the model.

**Fix.** A template without a valid value also makes the probe's outcome unknown, so `step_multiple` decides.

**Cost.** None.

**Test.** `test_template_that_relies_on_step_multiple_is_continued_inside_a_month`.
