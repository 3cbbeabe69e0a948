# Without isolation, `/model` in a variable selects code outside the bundle

**Found by** an independent test of plug-in models, run by a model.

**Symptom.** With `LD_LIBRARY_PATH = "/model/lib"`, a continuation with the same bundle loaded a rebuilt library of the build tree.

**Cause.** Only a sandbox has the model layer at `/model`.

**Fix.** Each path that begins with `/model` in a variable is given the layer's directory.

**Test.** `test_declared_variable_names_the_model_layer_at_each_isolation_level`.
