# A model that opens the newer of two files of one launch was wrong

**Found by** an independent review of the fix of wrong-520, run by a model. It was never released.

**Symptom.** With uneven slices, a model that writes two restart files in turn completed with 80 instead of 90.

**Cause.** The files of one launch get one time. The first slices wrote one file each, and so passed the checks.

**Fix.** Once a run has carried files, a slice that starts from several files of one launch is repeated with their times in both orders, once for each set of names without numbers. A difference refuses it.

**Rejected.** Keeping their real order: it would make a state's bytes depend on the clock's resolution.

**Cost.** Two more slices for such a run. A continuation whose launches each rewrite all files, and the user's own files in `model.directory`, which have one time, are not tested.

**Test.** `tests/models/test_restart_file_choice.py`.

## The remaining forms

**Fix.** Within a run, every restart is compared instead (wrong-603). Each run that starts from several restart files of one time repeats its first slice with both orders, whether they come from a state or from `model.directory`.
Neither a state nor a bundle has the order, so a difference is refused, and the error says which files to remove.

**Cost.** Two more slices for each such run, such as every continuation of MITgcm.

**Test.** `test_continuation_that_rewrites_both_files_is_refused`, `test_choice_between_two_files_of_the_model_directory_is_refused`.
