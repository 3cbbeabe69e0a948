# A slice's log ended with the next slice's output

**Found by** an independent review of the comparison of every restart, run by a model. The history checker of the night test found it too. It is a regression of wrong-46's fix, and was never released.

**Cause.** The launches of a comparison printed their output like the slice's own.

**Fix.** Only launches of the slice's own steps, and those of the first split check, print it. An error still quotes the log of a failed launch.

**Test.** `test_command_model_has_its_output_and_log_files_by_slice`.
