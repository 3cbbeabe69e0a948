# `run` refuses a destination only after the solve

**Found by** an independent test of the clients, run by a model.

**Symptom.** `run` exited with 2 after the solve for a command model with one directory as `--output` and `--raw`, and for a thinned job whose `--raw` directory had the states of another run.

**Cause.** The early check omitted a command model's options, and counts every slice as replaced, although a released one is not.

**Fix.** It calls `CommandOutput::check_options` too.

**Open.** The file of a released slice may stay only if it has that slice's digest, which is unknown before the solve. A run is thinned shortly after it completes, so `run` itself can write such files.
Refusing them all early would thus refuse the repetition of an unchanged command. Deleting or regenerating them would let the command succeed, and was not attempted. The cluster keeps the result.

**Tests.** `test_run_refuses_one_directory_for_both_forms_of_a_command_model_before_it_submits`. `test_run_refuses_other_states_of_thinned_slices_before_it_submits` shows the open form.
