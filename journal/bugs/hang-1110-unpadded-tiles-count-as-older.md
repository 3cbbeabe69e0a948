# Unpadded tile numbers counted as older files

**Found by** an independent review of the fixes of command models, run by a model. It was never released.

**Symptom.** The job of hang-902 was still refused with `restart_720.0` to `restart_720.11`.

**Cause.** Its first fix omitted the files with shorter names from a launch.

**Fix.** That of wrong-1111: no rule looks at a name's length.

**Test.** `test_sampled_run_with_carried_files_may_have_forcing_for_each_launch`.
