# A model with a longest launch failed in its last slice

**Found by** an independent review of the fixes of command models, run by a model. It was never released.

**Symptom.** A model with dated restart files that refuses over 60 steps failed after 11 of 12 slices, "in the launch from step 0 to 144".

**Cause.** The fix of wrong-321 ran all steps in one launch.

**Fix.** That of wrong-350. No check of carried files launches more than two slices at once.

**Cost.** See wrong-350.

**Test.** `test_model_that_opens_its_latest_restart_file_completes_in_short_launches`, and `CommandSolverTest` for a problem of 0.5.0.
