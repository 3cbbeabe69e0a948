# An approximate result was labelled `serial`

**Found by** an independent test of the numerics, run by a model. The file of `run --in-process` was 1.3e-5 K from the serial
solve, but had `method = "serial"` and no certificates.

**Cause.** The writer took an empty run ID for a serial solve.

**Fix.** The result's description says whether it was solved in process.

**Cost.** None.

**Test.** `test_in_process_result_has_its_method_and_certificates` in `tests/models/test_result_labels.py`.
