# hang-27: a script's bytecode changed its model's ID

**Found by.** An independent test of the clients, run by a model.

**Symptom.** A model ran `NAME.d/solver.py`, which imported a module beside it. All nodes then reported that the model "was edited", and refused its jobs.

**Cause.** The ID covered everything under `NAME.d/`, where Python writes `__pycache__`.

**Fix.** Those directories are neither hashed nor watched. Runs of 8fb0f03 may have an ID that covers them, so a node that finds bytecode
advertises that ID as a second one, and its workers accept it. New runs get the first.

**Rejected.** `PYTHONDONTWRITEBYTECODE`: `python -E`, or a user who runs the script by hand, still writes the cache.

**Cost.** `cluster status --json` may list two IDs for such a model.

**Test.** `test_bytecode_under_data_directory_keeps_the_model_id`.
