# promise-25: a build ID did not stand for an extension module

**Found by.** A test that a model wrote.

**Symptom.** Nodes with separate builds of a Python model's extension module had different model IDs despite equal files `NAME.build-id`.

**Cause.** The adapter hashed the module's bytes into the source digest.

**Fix.** It hashes the build ID in place of each ELF file. The earlier digest remains a node's second ID of the model, for stored runs.

**Cost.** New jobs of such a model have another `problem_sha256`.

**Test.** `test_build_id_stands_for_python_extension_module`.
