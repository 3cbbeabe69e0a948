# Start snapshots at time 0 needed inputs after the run's end

**Found by** an independent review of the fixes of command models, run by a model. It was never released.

**Symptom.** A valid model was refused at its last restart if a launch past the run's end failed or wrote no snapshot.

**Cause.** The first fix of wrong-900 took the lack of evidence for a constant as evidence for a time.

**Fix.** The values 0 and 1 count as constants again, unless a launch shows otherwise. That leaves a form of wrong-900 open.

**Test.** `test_start_snapshots_at_time_0_need_no_launch_but_whole_slices_of_the_run`.
