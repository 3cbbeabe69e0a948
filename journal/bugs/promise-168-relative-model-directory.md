# Python misses a relative `model.directory`

**Found by** an independent test of combined features, run by a model.

**Symptom.** A continuation with `name`, and an ensemble that varied the directory, were refused.

**Cause.** The client guessed from the `[model]` table whether the key is a path or a parameter.

**Fix.** The executable, which knows that, gets the working directory in `PARAREAL_JOB_DIRECTORY`.

**Test.** `python/tests/test_python_files.py`.
